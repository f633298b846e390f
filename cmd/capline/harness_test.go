package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/headway"
	"capline/internal/base/words"
	"capline/internal/lab/childtest"
	"capline/internal/lab/long"
	"capline/internal/lab/remains"
	"capline/internal/lab/turn"
	"capline/internal/worker/volunteer"
)

// These tests use Capline as people do: every command, server and worker is a process, and this binary is capline.
const asCapline = "CAPLINE_TEST_AS_MAIN"

// giveUpAfter only turns a hang into a failure.
const giveUpAfter = 3 * time.Minute

func TestMain(m *testing.M) {
	if os.Getenv(asCapline) != "" {
		main()
	}
	os.Exit(m.Run())
}

// A person has a profile of their own.
type person struct {
	t    *testing.T
	home string
	// program is another capline than today's, if it is set.
	program string
	// env has further variables for their commands.
	env []string
}

func newPerson(t *testing.T) person {
	long.Test(t)
	turn.Take(t)
	remains.Keep(t)
	return person{t: t, home: t.TempDir()}
}

// newCluster runs `capline up` until the test ends, and returns the person who ran it.
func newCluster(t *testing.T, flags ...string) person {
	p := newPerson(t)
	p.start(append([]string{"up"}, flags...)...).awaitOutput()
	return p
}

// newCustomer invites a customer, who logs in with a profile of their own.
func (p person) newCustomer(name string, flags ...string) person {
	customer := newPerson(p.t)
	customer.ok("login", p.ok(append([]string{"invite", "--role", "customer", name}, flags...)...))
	return customer
}

func (p person) command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := childtest.Command(ctx, cmp.Or(p.program, os.Args[0]), args...)
	cmd.Env = append(os.Environ(), asCapline+"=1", "CAPLINE_HOME="+p.home, "CAPLINE_TOKEN=", "CAPLINE_INVITATION=", "GOMAXPROCS=4")
	cmd.Env = append(cmd.Env, p.env...)
	return cmd
}

// An exit is how a command came out.
type exit struct {
	code           int
	stdout, stderr string
}

// A commentary is a command's standard error. What it has not said before is headway, unlike a line of progress that repeats.
type commentary struct {
	strings.Builder
	ctx context.Context
}

func (c *commentary) Write(p []byte) (int, error) {
	if !strings.Contains(c.String(), string(p)) {
		headway.Note(c.ctx)
	}
	return c.Builder.Write(p)
}

func (p person) run(args ...string) exit {
	p.t.Helper()
	// A command that is stuck can say new things for ever, as with a port or a duration in its line.
	whole, end := context.WithTimeout(context.Background(), 3*giveUpAfter)
	defer end()
	ctx, cancel := headway.Within(whole, giveUpAfter)
	defer cancel()
	stdout, stderr := strings.Builder{}, commentary{ctx: ctx}
	cmd := p.command(ctx, args...)
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	if err := cmd.Run(); cmd.ProcessState == nil {
		p.t.Fatal(err)
	}
	return exit{cmd.ProcessState.ExitCode(), stdout.String(), stderr.String()}
}

// exits runs a command that must end with the given code, and say the given words on standard error.
func (p person) exits(code int, words string, args ...string) exit {
	p.t.Helper()
	e := p.run(args...)
	if e.code != code || !strings.Contains(e.stderr, words) {
		p.t.Fatalf("capline %.200s: exit code %d, want %d and %q\n%s%s", strings.Join(args, " "), e.code, code, words, e.stdout, e.stderr)
	}
	return e
}

// ok runs a command that must succeed, and returns what it printed.
func (p person) ok(args ...string) string {
	p.t.Helper()
	return strings.TrimSpace(p.exits(0, "", args...).stdout)
}

// ask runs a command with --json.
func ask[T any](p person, args ...string) T {
	p.t.Helper()
	return decode[T](p.t, p.ok(append(args, "--json")...))
}

func decode[T any](t *testing.T, text string) (value T) {
	t.Helper()
	if err := json.Unmarshal([]byte(text), &value); err != nil {
		t.Fatalf("%v in %.500q", err, text)
	}
	return value
}

// A jobStatus is what `capline status --json` prints.
type jobStatus struct {
	client.JobStatus
	Exposed map[uint32][]string `json:"exposed_documents"`
}

func (p person) awaitJob(id string, done func(jobStatus) bool) (status jobStatus) {
	p.t.Helper()
	eventually(p.t, func() (bool, any) {
		status = ask[jobStatus](p, "status", id)
		return done(status), status
	})
	return status
}

// wholeStatus returns what `cluster status` prints once it exits with 0, or blames only the slowness of a busy machine.
func (p person) wholeStatus(flags ...string) (text string) {
	p.t.Helper()
	eventually(p.t, func() (bool, any) {
		status := p.run(append([]string{"cluster", "status"}, flags...)...)
		text = status.stdout
		onlySlow := "the cluster has " + words.Count(strings.Count(text, " is slow, "), "problem")
		return status.code == 0 || status.code == 1 && strings.Contains(status.stderr, onlySlow), status
	})
	return text
}

func eventually(t *testing.T, check func() (ok bool, saw any)) {
	t.Helper()
	for deadline := time.Now().Add(giveUpAfter); ; time.Sleep(50 * time.Millisecond) {
		if ok, saw := check(); ok {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("gave up waiting; last saw %+v", saw)
		}
	}
}

// A process is a command in the background. It is interrupted when the test ends.
type process struct {
	t      *testing.T
	cmd    *exec.Cmd
	stdout *bufio.Reader
	stderr bytes.Buffer
	// wait returns the exit code, after which stderr may be read.
	wait func() int
}

func (p person) start(args ...string) *process {
	p.t.Helper()
	proc := &process{t: p.t, cmd: p.command(context.Background(), args...)}
	stdout, err := proc.cmd.StdoutPipe()
	must(p.t, err)
	proc.stdout, proc.cmd.Stderr = bufio.NewReader(stdout), &proc.stderr
	must(p.t, proc.cmd.Start())
	proc.wait = sync.OnceValue(func() int {
		hung := time.AfterFunc(giveUpAfter, proc.kill)
		_ = proc.cmd.Wait() // The code says how it went.
		if !hung.Stop() || strings.Contains(proc.stderr.String(), "DATA RACE") {
			p.t.Errorf("capline %s hung or raced", args[0])
		}
		return proc.cmd.ProcessState.ExitCode()
	})
	p.t.Cleanup(func() {
		if proc.interrupt(); p.t.Failed() {
			p.t.Logf("capline %s logged:\n%s", args[0], &proc.stderr)
		}
	})
	return proc
}

// awaitOutput returns the next line. Servers and workers print their first once they are ready.
func (p *process) awaitOutput() string {
	p.t.Helper()
	defer time.AfterFunc(giveUpAfter, p.kill).Stop()
	line, err := p.stdout.ReadString('\n')
	if err != nil {
		p.t.Fatalf("the command ended with code %d: %s", p.wait(), &p.stderr)
	}
	return line
}

func (p *process) kill() { _ = p.cmd.Process.Kill() } // It may have ended.

func (p *process) interrupt() int {
	if p.cmd.Process.Signal(os.Interrupt) != nil {
		p.kill() // Windows has no signals.
	}
	return p.wait()
}

// A worker is a volunteer with one machine.
type worker struct {
	person
	*process
	name string
}

// addWorkers invites owners named prefix0, prefix1 and so on, and starts a worker for each.
func (p person) addWorkers(prefix string, n int) []worker {
	p.t.Helper()
	args := []string{"invite"}
	for i := range n {
		args = append(args, fmt.Sprint(prefix, i))
	}
	var workers []worker
	for _, in := range ask[struct {
		Invitations []struct{ Name, Token string }
	}](p, args...).Invitations {
		owner := newPerson(p.t)
		owner.program = p.program
		workers = append(workers, worker{owner, owner.start("worker", in.Token, "--cores", "1", "--normal-priority"), in.Name})
	}
	for _, w := range workers {
		w.awaitOutput()
	}
	return workers
}

func (w worker) status() volunteer.Status { return ask[volunteer.Status](w.person, "worker", "status") }

func (w worker) awaitState(state string) {
	eventually(w.person.t, func() (bool, any) {
		status := w.status()
		return string(status.State) == state, status
	})
}

// marker is in every document, so that a test can look for plaintext where none should be.
const marker = "zebrafish-marmalade"

// documents returns seeded texts, which the built-in classifier and the example give several labels.
func documents(n int) []string { return documentsFrom(0, n) }

func documentsFrom(seed, n int) []string {
	vocabulary := strings.Fields("attorney privileged invoice payment contract confidential birthday dinner meeting merger the a of report")
	random, texts := rand.New(rand.NewPCG(5+uint64(seed), 17)), make([]string, n)
	for i := range texts {
		words := []string{marker}
		for range 1 + random.IntN(12) {
			words = append(words, vocabulary[random.IntN(len(vocabulary))])
		}
		texts[i] = strings.Join(words, " ")
	}
	return texts
}

func documentID(i int) string { return fmt.Sprintf("exhibit-%04d.txt", i) }

func folderOf(t *testing.T, texts []string) string {
	dir := t.TempDir()
	for i, text := range texts {
		must(t, os.WriteFile(filepath.Join(dir, documentID(i)), []byte(text), 0o600))
	}
	return dir
}

func fileOf(t *testing.T, name, content string) string {
	path := filepath.Join(t.TempDir(), name)
	must(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
