package ledger_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"capline/client"
	"capline/internal/cli/localcluster"
	"capline/internal/lab/functiontest"
	"capline/internal/proto/api"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/keys"
	"capline/internal/proto/pack"
	"capline/internal/worker/agent"
	"capline/internal/worker/function"
)

// startHooked starts one machine for each of the rig's owners.
func (r *rig) startHooked(hooks func(owner int) agent.Hooks) {
	var loader function.Loader
	var running sync.WaitGroup
	r.t.Cleanup(running.Wait)
	for owner, invitation := range invite(r.t, r.operator, rigOwners) {
		identity, _ := r.enroll(invitation, agent.Hooks{})
		a, err := agent.New(identity, agent.Config{Loader: &loader, Fresh: true, Hooks: hooks(owner)})
		check(r.t, err)
		running.Go(func() { _ = a.Run(r.t.Context()) })
	}
}

func (r *rig) runToEnd(in client.Input, options client.JobOptions) *client.Job {
	job, err := client.NewJob(r.t.TempDir(), in, options)
	check(r.t, err)
	_, err = r.customer.Submit(r.t.Context(), job, in, nil)
	check(r.t, err)
	r.await("the job to finish", func() bool { return r.status(job).State == client.Finished })
	return job
}

// The probe gives each document itself as its label, so these groups' results differ in every way that one can.
func TestNoLengthThatAPlacerSeesDependsOnAResult(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	kinds := [][]string{{"a", "a", "a"}, {"a", "privileged", "a"}, {"a", "b", strings.Repeat("c", 200)}, {"a", "panic", "a"}}
	groups := make([][]client.Document, 80)
	for g := range groups {
		for d, text := range kinds[g%len(kinds)] {
			groups[g] = append(groups[g], client.Document{ID: fmt.Sprint(g, "-", d), Bytes: []byte(text)})
		}
	}
	var mu sync.Mutex
	// sizes has the lengths seen of a group's result under 0, and of a combine's under its count of inputs.
	sizes, faulty := map[int]map[int]bool{}, 0
	note := func(inputs int, sealed []byte) {
		if sizes[inputs] == nil {
			sizes[inputs] = map[int]bool{}
		}
		sizes[inputs][len(sealed)] = true
	}
	r.startHooked(func(int) agent.Hooks {
		fanIn := map[ident.Task]int{}
		return agent.Hooks{
			Granted: func(_ time.Time, _ ident.Job, grants []exchange.Grant) {
				mu.Lock()
				defer mu.Unlock()
				for _, grant := range grants {
					fanIn[grant.Task] = len(grant.Inputs)
					for _, input := range grant.Inputs {
						note(0, input.Sealed)
					}
				}
			},
			Reporting: func(_ ident.Job, reports []exchange.Report) {
				mu.Lock()
				defer mu.Unlock()
				for _, report := range reports {
					if report.Failure == exchange.NoFailure {
						note(fanIn[report.Task], report.Sealed)
					}
					if report.Faulty {
						faulty++
					}
					// All else that comes of running a task must leave a request as long as it was.
					blank := exchange.Report{Job: report.Job, Task: report.Task, Failure: report.Failure, Sealed: report.Sealed}
					sent := exchange.Request{Reports: []exchange.Report{report}, Pace: exchange.Pace{Time: uint32(report.WorkedMicros), Tasks: 200}}
					if len(sent.Append(nil)) != len((&exchange.Request{Reports: []exchange.Report{blank}}).Append(nil)) {
						t.Errorf("the length of a request tells of %+v", report)
					}
				}
			},
		}
	})
	job := r.runToEnd(client.InputOf(groups), client.JobOptions{Combine: true, Cap: client.Percent(50), Module: functiontest.Reactor(t, functiontest.Probe)})
	summary, err := r.customer.Summary(t.Context(), job)
	check(t, err)
	mu.Lock()
	defer mu.Unlock()
	if summary.Groups != len(groups) || faulty < len(groups)/len(kinds) || len(sizes) < 2 {
		t.Fatalf("the job came to %+v, with %d reports of a failed document and the lengths %v", summary, faulty, sizes)
	}
	for inputs, seen := range sizes {
		if len(seen) != 1 {
			t.Errorf("the results of tasks with %d inputs have the lengths %v", inputs, seen)
		}
	}
}

// The liars are a quarter of the owners, and agree with each other.
func TestLiarsCannotStoreAResultOfAnotherSize(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	var lies [2]atomic.Int32
	r.startHooked(func(owner int) agent.Hooks {
		return agent.Hooks{Attempt: func(ctx context.Context, job ident.Job, task ident.Task, run func() ([]byte, exchange.Failure)) ([]byte, exchange.Failure, bool) {
			result, failure, _ := r.attempt(ctx, job, task, run)
			if kind := int(task) % 2; owner < rigOwners/4 && (kind == 1 || owner%2 == 0) {
				lies[kind].Add(1)
				result = make([]byte, exchange.MaxSealedResult-keys.ResultOverhead)
			}
			return result, failure, true
		}}
	})
	job := r.runToEnd(documents(rigGroups), client.JobOptions{FreshBudget: true, Cap: client.Percent(100)})
	function, seen := job.Terms().Function, 0
	for _, from := range []client.Task{client.GroupTask(0), client.CombineTask(0)} {
		for result, err := range r.customer.SealedResults(t.Context(), job.ID(), from) {
			want := function.ResultSize(1)
			if check(t, err); from.IsCombine() {
				want = function.PartialSize(len(result.Inputs))
			}
			if seen++; len(result.Sealed) != want+keys.ResultOverhead {
				t.Errorf("%v has %d bytes, and the failure %q", result.Task, len(result.Sealed), result.Failure)
			}
		}
	}
	if seen <= rigGroups || lies[0].Load() == 0 || lies[1].Load() == 0 {
		t.Errorf("there are %d results, after %d lies on groups and %d on combines", seen, lies[0].Load(), lies[1].Load())
	}
}

func TestJustTheLabelsThatOneOwnerMadeAndCheckedAreUncheckedAfterAMerge(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	const merged = rigOwners / 2
	var mu sync.Mutex
	others := map[ident.Task]int{} // the votes of the owners who are not merged
	r.startHooked(func(owner int) agent.Hooks {
		return agent.Hooks{Attempt: func(ctx context.Context, job ident.Job, task ident.Task, run func() ([]byte, exchange.Failure)) ([]byte, exchange.Failure, bool) {
			if mu.Lock(); owner >= merged {
				others[task]++
			}
			mu.Unlock()
			return r.attempt(ctx, job, task, run)
		}}
	})
	job := r.runToEnd(documents(rigGroups), client.JobOptions{FreshBudget: true, Cap: client.Percent(100 * rigCap), NoCombine: true})
	var names []string
	for owner := range merged {
		names = append(names, fmt.Sprint("owner-", owner))
	}
	_, err := r.operator.Merge(t.Context(), names...)
	check(t, err)
	mu.Lock()
	defer mu.Unlock()
	dependent, dealtAs, unchecked := r.status(job).Dependent, map[uint32]ident.Task{}, 0
	for group := range uint32(rigGroups) {
		dealtAs[job.InputGroup(group)] = client.GroupTask(group)
	}
	for label, err := range r.customer.Labels(t.Context(), job) {
		check(t, err)
		want, task := client.Accepted, dealtAs[label.Group]
		if others[task] == 0 || slices.Contains(dependent, task) { // Another owner's copy may have come too late to count.
			want = client.Unchecked
			unchecked++
		}
		if label.State != want {
			t.Errorf("document %s is %s, and %d other owners ran it", label.ID, label.State, others[task])
		}
	}
	if unchecked == 0 || unchecked == rigGroups {
		t.Errorf("%d labels are unchecked", unchecked)
	}
}

func TestProfilesMetricsAndLogsHoldNoSecret(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	r.startFleet()
	job, _ := r.halfRun()
	secrets := [][32]byte{r.ledgerConfig().Secret, r.secretOf(job)}
	for _, p := range r.Processes() {
		log, err := os.ReadFile(p.LogPath)
		check(t, err)
		args, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", p.PID())) // Other systems have none.
		shown := string(log) + string(args)
		for _, path := range []string{"/metrics", "/debug/pprof/goroutine?debug=2", "/debug/pprof/heap?debug=1"} {
			status, body := get(p.MetricsAddr, path)
			if shown += body; status != http.StatusOK {
				t.Errorf("%s answers %s with %d", p.Name, path, status)
			}
		}
		for _, s := range secrets {
			forms := []string{
				fmt.Sprintf("%x", s[:6]), fmt.Sprintf("%#x, %#x, %#x, %#x", s[0], s[1], s[2], s[3]), fmt.Sprintf("%x", binary.LittleEndian.Uint64(s[:])),
				base64.StdEncoding.EncodeToString(s[:6]), base64.URLEncoding.EncodeToString(s[:6]),
			}
			if slices.ContainsFunc(forms, func(form string) bool { return strings.Contains(shown, form) }) {
				t.Errorf("%s shows part of a secret", p.Name)
			}
		}
	}
}

// putBlob uploads through a placer, and returns its answer.
func (r *rig) putBlob(placer int, ticket, key string, data []byte) (status int) {
	request, err := http.NewRequestWithContext(r.t.Context(), http.MethodPut, "https://"+r.Placers[placer].Addr+pack.UploadRoot+key, bytes.NewReader(data))
	check(r.t, err)
	request.Header.Set("Authorization", "Bearer "+ticket)
	response, err := r.customer.Caller().HTTP().Do(request)
	check(r.t, err)
	check(r.t, response.Body.Close())
	return response.StatusCode
}

// The directory refuses it only as its entry applies, as it does the later of two reruns that race.
func TestARefusedRerunLeavesNoKeyToItsInputsSecret(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	r.startFleet()
	input, err := r.runJob()
	check(t, err)
	r.await("an archive, and no key", func() bool { return r.status(input).Archived && len(r.jobKeys()) == 0 })
	status, secret := r.status(input), api.NewSecret()
	prepared, err := api.Prepare.Call(t.Context(), r.customer.Caller(), api.PrepareRequest{Secret: secret})
	check(t, err)
	manifest := pack.Manifest{Job: prepared.Job, Terms: status.Terms, Incarnation: prepared.Incarnation, Rerun: &pack.Source{Job: input.ID(), Manifest: status.Manifest}}
	manifest.Terms.Cap++
	data, hash, err := manifest.Encode()
	check(t, err)
	r.putBlob(0, prepared.Ticket, pack.Manifests.Key(prepared.Job, hash), data)
	r.await("a refused rerun's key", func() bool { // A sweep may take it before the answer has come.
		_, err = api.Submit.Call(t.Context(), r.customer.Caller(), api.SubmitRequest{Secret: secret, Manifest: hash, Input: r.secretOf(input)})
		if err == nil || !strings.Contains(err.Error(), "every run of these documents has their cap") {
			t.Fatalf("the rerun gave %v", err)
		}
		return slices.Equal(r.keyedJobs(), []string{prepared.Job.String()})
	})

	running, _ := r.halfRun()
	r.await("the refused rerun's key to go", func() bool { return len(r.keyedJobs()) < 2 })
	if left := r.keyedJobs(); !slices.Equal(left, []string{running.ID().String()}) {
		t.Errorf("a job is running, and the keys are %q", r.jobKeys())
	}
}

func TestAModuleCountsInItsCustomersQuota(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	check(t, r.operator.SetQuota(t.Context(), client.QuotaRequest{Stored: new(int64(4 << 20))}))
	module := functiontest.Reactor(t, functiontest.Probe)
	padding := append(binary.AppendUvarint([]byte{0}, 4<<20), make([]byte, 4<<20)...) // a custom section
	job, err := client.NewJob(t.TempDir(), documents(10), client.JobOptions{FreshBudget: true, Cap: client.Percent(100), Module: slices.Concat(module, padding)})
	check(t, err)
	if _, err := r.customer.Submit(t.Context(), job, documents(10), nil); api.CodeOf(err) != api.Refused || !strings.Contains(err.Error(), "quota of 4.0 MiB") {
		t.Errorf("a module larger than the quota gave %v", err)
	}
}

// Another job could fill the copy and be deleted, and no quota would count it then.
func TestAJobWithoutDataCannotKeepASharedCopy(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	job, err := client.NewJob(t.TempDir(), documents(10), client.JobOptions{FreshBudget: true, Cap: client.Percent(100), NoCombine: true})
	check(t, err)
	prepared, err := api.Prepare.Call(t.Context(), r.customer.Caller(), api.PrepareRequest{Secret: r.secretOf(job)})
	check(t, err)
	index := pack.Index{{1}, {2}}.Encode()
	if status := r.putBlob(0, prepared.Ticket, pack.DataIndexes.Key(job.ID(), sha256.Sum256(index)), index); status != http.StatusOK {
		t.Fatalf("the index got %d", status)
	}
	if _, err := r.customer.Submit(t.Context(), job, documents(10), nil); api.CodeOf(err) != api.Invalid || !strings.Contains(err.Error(), "data") {
		t.Errorf("the submit gave %v", err)
	}
}
