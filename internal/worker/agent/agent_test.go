package agent_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"capline/internal/lab/edgetest"
	"capline/internal/proto/api"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/worker/agent"
	"capline/internal/worker/function"
	"capline/internal/worker/function/functiontest"
)

var builtIn = function.BuiltIn(1)

// A gate lets some tasks run, and holds the rest until it is opened.
type gate struct {
	pass, held, ran atomic.Int32
	opened          chan struct{}
}

func newGate(pass int32) *gate {
	g := &gate{opened: make(chan struct{})}
	g.pass.Store(pass)
	return g
}

func (g *gate) config() agent.Config {
	return agent.Config{Hooks: agent.Hooks{Attempt: g.attempt}}
}

func (g *gate) holding() bool { return g.held.Load() > 0 }

func (g *gate) attempt(ctx context.Context, _ ident.Job, _ ident.Task, run func() ([]byte, exchange.Failure)) ([]byte, exchange.Failure, bool) {
	if g.pass.Add(-1) < 0 {
		g.held.Add(1)
		select {
		case <-g.opened:
		case <-ctx.Done():
		}
	}
	g.ran.Add(1)
	result, failure := run()
	return result, failure, true
}

func startJob(t *testing.T, groups uint32) (*edgetest.Cluster, *edgetest.Job) {
	t.Parallel()
	c := edgetest.Start(t)
	c.AddPlacer()
	job := c.Upload(groups, 100, nil)
	c.Ledger.Open(job)
	return c, job
}

func TestACycleIsOneRoundTrip(t *testing.T) {
	c, job := startJob(t, 400)
	m := c.AddMachine(1, agent.Config{Fresh: true})
	job.AwaitResults(builtIn)
	c.Await("the last report is acknowledged", func() bool { return m.Stats().Tasks == 400 })
	if got, hands := c.Ledger.Requests(), 400/job.Held; got != hands+1 {
		t.Errorf("%d hands took %d requests", hands, got)
	}
	if stats := m.Stats(); stats.Bytes < 400*100 || stats.Busy <= 0 || stats.Failures != 0 {
		t.Errorf("the stats are %+v", stats)
	}
}

func TestARestartResumesTheOpenHandWithoutDrawing(t *testing.T) {
	c, job := startJob(t, 4)
	g := newGate(1)
	first := c.AddMachine(1, g.config())
	c.Await("the hand is half done", g.holding)
	first.Stop()
	c.AddMachine(1, agent.Config{})
	job.AwaitResults(builtIn) // there are no cards left to wake it, so it must have looked for its hand
}

func TestAHandRunsOnAllItsCores(t *testing.T) {
	c, job := startJob(t, 8)
	g := newGate(0)
	config := g.config()
	config.Cores = 3
	c.AddMachine(1, config)
	c.Await("three tasks run at once", func() bool { return g.held.Load() == 3 })
	close(g.opened)
	job.AwaitResults(builtIn)
}

func TestPauseFinishesTheHandAndTakesNoMore(t *testing.T) {
	c, job := startJob(t, 40)
	g := newGate(1)
	m := c.AddMachine(1, g.config())
	c.Await("the hand is half done", g.holding)
	m.Pause()
	close(g.opened)
	c.Await("the hand is acknowledged", func() bool { return m.Stats().Tasks == 4 })
	if job.Dealt() != 4 || m.Stats().State != agent.Paused {
		t.Fatalf("%d groups were dealt, and the machine is %s", job.Dealt(), m.Stats().State)
	}
	m.Resume()
	job.AwaitResults(builtIn)
}

func TestDrainReportsTheHandAndEnds(t *testing.T) {
	c, job := startJob(t, 40)
	g := newGate(1)
	m := c.AddMachine(1, g.config())
	c.Await("the hand is half done", g.holding)
	m.Drain()
	close(g.opened)
	if err := <-m.Ended; err != nil || job.Dealt() != 4 || job.Reported(exchange.NoFailure) != 4 {
		t.Fatalf("it ended with %v, having reported %d of %d", err, job.Reported(exchange.NoFailure), job.Dealt())
	}
}

func TestLeaveReportsWhatIsDoneAndGivesBackTheRest(t *testing.T) {
	c, job := startJob(t, 40)
	g := newGate(1)
	m := c.AddMachine(1, g.config())
	c.Await("the hand is half done", g.holding)
	m.Leave()
	err := <-m.Ended
	if done, back := job.Reported(exchange.NoFailure), job.Reported(exchange.Disowned); err != nil || done != 1 || back != 3 || job.Dealt() != 4 {
		t.Fatalf("it ended with %v, having done %d and given back %d of %d", err, done, back, job.Dealt())
	}
}

func TestWhatDoesNotFitInMemoryIsDisowned(t *testing.T) {
	t.Parallel()
	c := edgetest.Start(t)
	c.AddPlacer()
	job := c.Upload(4, 300<<10, nil)
	c.Ledger.Open(job)
	c.AddMachine(1, agent.Config{Memory: 1 << 20}) // two records and one plaintext
	c.Await("two are done and two given back", func() bool {
		return job.Reported(exchange.NoFailure) == 2 && job.Reported(exchange.Disowned) == 2
	})
}

func TestAModuleIsFetchedThroughThePlacer(t *testing.T) {
	t.Parallel()
	c, wasm := edgetest.Start(t), functiontest.Example(t)
	c.AddPlacer()
	job, loader := c.Upload(6, 100, wasm), new(function.Loader)
	c.Ledger.Open(job)
	c.AddMachine(1, agent.Config{Loader: loader})
	c.Await("there is a result", func() bool { return job.Reported(exchange.NoFailure) > 0 })
	program, err := loader.Load(t.Context(), job.Function, nil)
	if err != nil {
		t.Fatal(err)
	}
	job.AwaitResults(program)
}

func TestAModuleThatDoesNotCompileFailsItsTasks(t *testing.T) {
	t.Parallel()
	c := edgetest.Start(t)
	c.AddPlacer()
	job := c.Upload(6, 100, []byte("not WebAssembly"))
	c.Ledger.Open(job)
	m := c.AddMachine(1, agent.Config{})
	c.Await("all have failed", func() bool { return job.Reported(exchange.Crashed) == 6 && m.Stats().Failures == 6 })
}

func TestRevocationEndsTheAgent(t *testing.T) {
	c, _ := startJob(t, 4)
	c.Ledger.SetBar(exchange.Revoked)
	if err := <-c.AddMachine(1, agent.Config{}).Ended; !errors.Is(err, agent.ErrRevoked) {
		t.Fatalf("it ended with %v", err)
	}
}

func TestHooksSeeEveryReportOnce(t *testing.T) {
	c, job := startJob(t, 40)
	var mu sync.Mutex
	seen := map[string]int{}
	count := func(what string) func(ident.Job, []exchange.Report) {
		return func(_ ident.Job, reports []exchange.Report) {
			mu.Lock()
			defer mu.Unlock()
			seen[what] += len(reports)
		}
	}
	m := c.AddMachine(1, agent.Config{Hooks: agent.Hooks{Reporting: count("sent"), Acknowledged: count("acknowledged")}})
	job.AwaitResults(builtIn)
	m.Drain()
	if err := <-m.Ended; err != nil || seen["sent"] != 40 || seen["acknowledged"] != 40 {
		t.Fatalf("the hooks saw %v, and it ended with %v", seen, err)
	}
}

func TestAnIdentitySurvivesJSONAndKeepsItsSecretsOutOfText(t *testing.T) {
	c, _ := startJob(t, 1)
	identity := c.Identity(7)
	saved, _ := json.Marshal(identity)
	var loaded agent.Identity
	if err := json.Unmarshal(saved, &loaded); err != nil || loaded != identity {
		t.Fatalf("it came back changed: %v", err)
	}
	if text := fmt.Sprintf("%v %+v", identity, identity); strings.Contains(text, identity.Invitation) {
		t.Errorf("its text shows the invitation: %s", text)
	}
	loaded.Version++
	if _, err := agent.New(loaded, agent.Config{}); err == nil || !strings.Contains(err.Error(), "upgrade") {
		t.Errorf("a later version gave %v", err)
	}
	token := c.Token()
	token.Role = api.Customer
	if _, err := agent.NewIdentity(token.Encode()); err == nil || !strings.Contains(err.Error(), "invitation") {
		t.Errorf("a customer's token gave %v", err)
	}
}
