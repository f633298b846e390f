package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/base/words"
	"capline/internal/cli/jobtext"
	"capline/internal/lab/functiontest"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/worker/agent"
	"capline/internal/worker/function"
)

// A heldJob is named "mail", and is alone on a real cluster.
type heldJob struct {
	idleCustomer
	input  string
	loader function.Loader
	owners int
	// memory is what each machine lends, unless it is zero.
	memory int64
	// was is its status when it was held. said is what the last command printed, and code how that ended.
	was  client.JobStatus
	said string
	code int
}

// A tamper changes what a machine reports of a task.
type tamper func(ident.Job, ident.Task, []byte, exchange.Failure) ([]byte, exchange.Failure)

func (h *heldJob) startMachine(invitation string, change tamper) *agent.Agent {
	var hooks agent.Hooks
	if change != nil {
		hooks.Attempt = func(_ context.Context, id ident.Job, task ident.Task, run func() ([]byte, exchange.Failure)) ([]byte, exchange.Failure, bool) {
			result, failure := run()
			result, failure = change(id, task, result, failure)
			return result, failure, true
		}
	}
	var running sync.WaitGroup
	h.t.Cleanup(running.Wait)
	identity := must.Get(agent.Enroll(h.t.Context(), must.Get(agent.NewIdentity(invitation))))
	machine := must.Get(agent.New(identity, agent.Config{Loader: &h.loader, Fresh: true, Hooks: hooks, Memory: h.memory}))
	running.Go(func() { _ = machine.Run(h.t.Context()) }) // It ends with the test.
	return machine
}

// join adds owners, who have a machine each.
func (h *heldJob) join(owners int, change tamper) (machines []*agent.Agent) {
	for range owners {
		h.owners++
		invitation := must.Get(h.operator.Invite(h.t.Context(), client.Owner, fmt.Sprint("owner-", h.owners)))[0].Token.Encode()
		machines = append(machines, h.startMachine(invitation, change))
	}
	h.awaitFleet(func(p client.Plan) bool { return p.Owners == h.owners })
	return machines
}

func (h *heldJob) call(args ...string) {
	var out, errs strings.Builder
	h.code = Run(h.t.Context(), append(args, "--home", h.home), nil, &out, &errs)
	h.said = out.String() + errs.String()
}

// poll repeats a command with --json until its answer passes a test. The deadline only turns a hang into a failure.
func poll[T any](h *heldJob, done func(T) bool, args ...string) T {
	h.t.Helper()
	for deadline := time.Now().Add(5 * time.Minute); ; time.Sleep(100 * time.Millisecond) {
		var answer T
		h.call(append(args, "--json")...)
		if json.NewDecoder(strings.NewReader(h.said)).Decode(&answer) == nil && done(answer) {
			return answer
		} else if time.Now().After(deadline) {
			h.t.Fatalf("gave up waiting for %v: %s", args, h.said)
		}
	}
}

func (h *heldJob) awaitFleet(done func(client.Plan) bool) { poll(h, done, "plan", "--groups", "1000") }

func (h *heldJob) awaitJob(done func(client.JobStatus) bool) client.JobStatus {
	h.t.Helper()
	return poll(h, done, "status", "mail")
}

// send submits a group for each document. The first have the texts given.
func (h *heldJob) send(documents int, first []string, flags ...string) {
	h.input = exportOf(h.t, documents, func(row int) (string, string) {
		if row < len(first) {
			return "", first[row]
		}
		return "", fmt.Sprint("note ", row)
	})
	h.was = h.submit(append(flags, h.input, "--name", "mail", "--docs-per-group", "1")...).JobStatus
}

func (h *heldJob) module(wasm []byte) string {
	path := filepath.Join(h.t.TempDir(), "function.wasm")
	noError(h.t, os.WriteFile(path, wasm, 0o600))
	return path
}

// shown returns the commands that the status offers, by their words without the job and its notice.
func (h *heldJob) shown() map[string]string {
	page, commands := h.run(exitOK, "status", "mail"), map[string]string{}
	plain := strings.NewReplacer("capline ", "", " "+words.ShortID(h.was.ID), "", fmt.Sprint(" --notice ", h.was.Notice), "")
	for _, line := range regexp.MustCompile("(?m)^`(capline [^`]*)`").FindAllStringSubmatch(page, -1) {
		commands[plain.Replace(line[1])] = line[1]
	}
	if inConsole := jobtext.Choices(h.was); len(inConsole) != len(commands) {
		h.t.Errorf("the console offers %v, and the status says:\n%s", inConsole, page)
	}
	return commands
}

// obey runs a command as a shell would, with only its placeholders filled in.
func (h *heldJob) obey(line string) {
	mended := h.module(functiontest.Tiny{Text: `{"abi": 1}` + "\n"}.Assemble()) // It describes itself so, and gives that as its label.
	for command := range strings.SplitSeq(line, " && ") {
		args := strings.Fields(command)[1:]
		for i := range args {
			args[i] = strings.NewReplacer("PATH", h.input, "FILE", mended).Replace(args[i])
		}
		if h.call(args...); h.code != exitOK {
			return
		}
	}
}

func (h *heldJob) exited(code int, text string) {
	h.t.Helper()
	if h.code != code || !strings.Contains(h.said, text) {
		h.t.Fatalf("it exits with %d, and not with %d and %q:\n%s", h.code, code, text, h.said)
	}
}

func isWholeHere(h *heldJob) {
	h.exited(exitOK, "id,label,problem")
	h.run(exitOK, "results", "mail")
}

func isWholeInARerun(h *heldJob) {
	h.exited(exitOK, "This is run 2")
	h.run(exitOK, "results", strings.Fields(h.said)[0], "--wait=5m")
}

func isCancelled(h *heldJob) {
	h.exited(exitOK, "cancelled")
	if now := h.awaitJob(func(s client.JobStatus) bool { return s.State == client.Cancelled }); now.Accepted < h.was.Accepted {
		h.t.Errorf("it kept %d of %d results", now.Accepted, h.was.Accepted)
	}
}

// finishesWith checks that the job ends, and what its results then say.
func finishesWith(code int, text string) func(*heldJob) {
	return func(h *heldJob) {
		h.exited(exitOK, "Acknowledging")
		h.awaitJob(func(s client.JobStatus) bool { return s.State == client.Finished })
		h.call("results", "mail")
		h.exited(code, text)
	}
}

// withASlowDocument has one that takes a few times its limit. Machines fail it in the first run however fast this one is.
func withASlowDocument(owners int) func(*heldJob) {
	return func(h *heldJob) {
		h.send(6, []string{"count 1000000000"}, "--cap", "100%", "--function", h.module(functiontest.Reactor(h.t, functiontest.Probe)), "--function-time", "1s")
		first := h.was.ID
		h.join(owners, func(id ident.Job, _ ident.Task, result []byte, failure exchange.Failure) ([]byte, exchange.Failure) {
			if id == first && bytes.Contains(result, []byte("counted")) {
				return nil, exchange.TimeLimit
			}
			return result, failure
		})
	}
}

func pause(machines []*agent.Agent) (resume func()) {
	for _, m := range machines {
		m.Pause()
	}
	return func() {
		for _, m := range machines {
			m.Resume()
		}
	}
}

var holdScenes = map[string]struct {
	hold       job.Hold
	bringAbout func(*heldJob)
	// outcomes has a check for each command that the hold shows, and for no other.
	outcomes map[string]func(*heldJob)
}{
	"too few owners": {job.HoldOwners, func(h *heldJob) {
		h.join(12, nil)
		h.send(60, nil, "--cap", "5%")
	}, map[string]func(*heldJob){
		"finish PATH": isWholeHere,
		"cancel": func(h *heldJob) {
			isCancelled(h)
			h.runsAsPlanAdvises(h.input, "5%")
		},
	}},
	"every owner ran out of time": {job.HoldParked, withASlowDocument(12), map[string]func(*heldJob){
		"finish PATH --function-time 86400s":           isWholeHere,
		"cancel && rerun --failed --function-time 60s": isWholeInARerun,
		"resume --give-up": func(h *heldJob) {
			finishesWith(exitIncomplete, "time limit")(h)
			h.obey(regexp.MustCompile("`(capline finish [^`]*)`").FindStringSubmatch(h.said)[1])
			isWholeHere(h)
		},
		"cancel": isCancelled,
	}},
	"some owners gave a task back": {job.HoldParked, func(h *heldJob) {
		broken, mend := context.WithCancel(h.t.Context())
		defer mend()
		h.join(24, func(_ ident.Job, task ident.Task, result []byte, failure exchange.Failure) ([]byte, exchange.Failure) {
			if task == ident.GroupTask(0) && broken.Err() == nil {
				return nil, exchange.Disowned
			}
			return result, failure
		})
		h.send(6, nil, "--cap", "100%")
		h.awaitJob(func(s client.JobStatus) bool { return s.Hold == job.HoldParked })
	}, map[string]func(*heldJob){
		"finish PATH": isWholeHere, "resume": finishesWith(exitOK, "6 of 6"), "resume --give-up": finishesWith(exitIncomplete, "5 of 6"), "cancel": isCancelled,
	}},
	"the function crashes": {job.HoldFailing, func(h *heldJob) {
		h.join(8, nil)
		var texts []string
		for i := range 200 {
			texts = append(texts, fmt.Sprint("panic ", i))
		}
		h.send(len(texts), texts, "--cap", "100%", "--function", h.module(functiontest.Reactor(h.t, functiontest.Probe)))
	}, map[string]func(*heldJob){
		"results --partial --summary":              func(h *heldJob) { h.exited(exitIncomplete, "the function crashed") },
		"finish PATH --function FILE":              isWholeHere,
		"cancel && rerun --failed --function FILE": isWholeInARerun,
		"resume": finishesWith(exitIncomplete, "failed on 200 documents"),
		"cancel": isCancelled,
	}},
	"a merge passes the cap": {job.HoldOverrun, func(h *heldJob) {
		defer pause(h.join(16, nil)[4:])()
		h.send(40, nil, "--cap", "50%", "--merge-margin", "1")
		h.awaitJob(func(s client.JobStatus) bool { return s.Accepted > 20 })
		expectWords(h.t, h.merge(4, "--dry-run"), "the job would be held")
		h.merge(4)
	}, map[string]func(*heldJob){
		"status --exposed": func(h *heldJob) {
			if h.exited(exitOK, "OVER THE CAP"); len(regexp.MustCompile(`group \d+ +D\d+`).FindAllString(h.said, -1)) != len(h.was.Overruns[0].Groups) {
				h.t.Errorf("it does not name every document:\n%s", h.said)
			}
		},
		"resume": finishesWith(exitOverCap, "40 of 40"), "cancel": isCancelled,
	}},
	"a merge shows a lie": {job.HoldDisputed, func(h *heldJob) {
		h.join(2, func(_ ident.Job, _ ident.Task, result []byte, failure exchange.Failure) ([]byte, exchange.Failure) {
			return []byte{1 - min(1, result[0])}, failure
		})
		defer pause(h.join(8, nil))()
		h.send(1, nil, "--cap", "100%")
		h.awaitJob(func(s client.JobStatus) bool { return s.Accepted == 1 })
		h.merge(2)
	}, map[string]func(*heldJob){
		"resume": finishesWith(exitIncomplete, "disputed"), "finish PATH": isWholeHere, "cancel": isCancelled,
	}},
}

// merge shows the first owners to be one.
func (h *heldJob) merge(owners int, flags ...string) string {
	args := []string{"owners", "merge", "--token", h.operator.Caller().Token().Encode()}
	for i := range owners {
		args = append(args, fmt.Sprint("owner-", i+1))
	}
	return h.run(exitOK, append(args, flags...)...)
}

func (h *heldJob) runsAsPlanAdvises(input, asked string) (advice string) {
	h.call("plan", input, "--cap", asked)
	found := regexp.MustCompile(`The smallest cap that works .* is (--cap .*)\.\n`).FindStringSubmatch(h.said)
	if found == nil {
		h.t.Fatalf("plan advises nothing:\n%s", h.said)
	}
	h.run(exitOK, append([]string{"submit", input, "--wait=3m"}, strings.Fields(found[1])...)...)
	return found[0]
}

func TestEachCommandThatAHoldShowsDoesWhatItSays(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts a cluster for each command")
	}
	t.Parallel()
	for name, scene := range holdScenes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for command, check := range scene.outcomes {
				t.Run(command, func(t *testing.T) {
					h := &heldJob{idleCustomer: newIdleCustomer(t)}
					scene.bringAbout(h)
					h.was = h.awaitJob(func(s client.JobStatus) bool { return s.Hold == scene.hold })
					shown := h.shown()
					if !slices.Equal(slices.Sorted(maps.Keys(shown)), slices.Sorted(maps.Keys(scene.outcomes))) {
						t.Fatalf("it shows %q, because %s", shown, h.was.Reason)
					}
					h.obey(shown[command])
					check(h)
				})
			}
		})
	}
}

func TestAdviceCountsOnlyOnOwnersWhoAreOnline(t *testing.T) {
	if testing.Short() {
		t.Skip("an owner counts as online for two minutes after it has gone")
	}
	t.Parallel()
	h := &heldJob{idleCustomer: newIdleCustomer(t)}
	for _, machine := range h.join(21, nil)[12:] {
		machine.Leave()
	}
	h.awaitFleet(func(p client.Plan) bool { return p.OwnersOffline == 9 })
	if advice := h.runsAsPlanAdvises(batchOf(t, 1000, 1000, "", 0), "5%"); !strings.Contains(advice, "the 12 owners online now, of 21") {
		t.Error(advice)
	}
	h.send(400, nil, "--cap", "50%")
	h.was = h.awaitJob(func(s client.JobStatus) bool { return s.Liftable })
	h.obey(h.shown()["resume"])
	finishesWith(exitOK, "400 of 400")(h)
	var said strings.Builder
	Run(t.Context(), []string{"rerun", h.was.ID.String(), "--dry-run", "--home", h.home}, nil, &said, &said)
	expectWords(t, said.String(), "enough only with owners who are offline now, 9 of its 21")
}
