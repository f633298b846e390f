package agent_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"capline/internal/lab/edgetest"
	"capline/internal/lab/functiontest"
	"capline/internal/proto/api"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
	"capline/internal/worker/agent"
	"capline/internal/worker/function"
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

func (g *gate) awaitHolding(c *edgetest.Cluster, job *edgetest.Job, dealt int) {
	c.Await("the machine is stuck with all that it may hold", func() bool { return g.held.Load() > 0 && job.Dealt() == dealt })
}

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

func uploadJob(t *testing.T, groups uint32, docBytes int) (*edgetest.Cluster, *edgetest.Job) {
	t.Parallel()
	c := edgetest.Start(t)
	c.AddPlacer()
	return c, c.Upload(groups, docBytes, nil)
}

func startJob(t *testing.T, groups uint32) (*edgetest.Cluster, *edgetest.Job) {
	c, job := uploadJob(t, groups, 100)
	c.Ledger.Open(job)
	return c, job
}

func TestTinyTasksComeInBulk(t *testing.T) {
	c, job := uploadJob(t, 4000, 100)
	job.Held = exchange.MaxHeld
	c.Ledger.Open(job)
	c.Ledger.SetFate(func(ident.Machine, *exchange.Request) edgetest.Fate {
		time.Sleep(5 * time.Millisecond) // a commit
		return edgetest.Answer
	})
	m := c.AddMachine(1, agent.Config{Fresh: true})
	job.AwaitResults(builtIn)
	c.Await("the last report is acknowledged", func() bool { return m.Stats().Tasks == 4000 })
	if got := c.Ledger.Requests(); got > 4000/20 {
		t.Errorf("4000 tasks took %d requests", got)
	}
	if stats := m.Stats(); stats.Bytes < 4000*100 || stats.Busy <= 0 || stats.Failures != 0 {
		t.Errorf("the stats are %+v", stats)
	}
}

func TestARestartResumesWhatWasHeldWithoutDrawing(t *testing.T) {
	c, job := startJob(t, 4)
	g := newGate(1)
	first := c.AddMachine(1, g.config())
	g.awaitHolding(c, job, 4)
	first.Stop()
	// An ask would once have lost what was held. Now it would only add to it, so the results alone show nothing.
	var asked, listed atomic.Bool
	c.AddMachine(1, agent.Config{Hooks: agent.Hooks{
		Sent: func(_ string, request wire.Request) {
			asked.Store(asked.Load() || request.Bid.Want > 0 && !listed.Load())
		},
		Granted: func(time.Time, ident.Job, []exchange.Grant) { listed.Store(true) },
	}})
	defer func() {
		if asked.Load() {
			t.Error("it asked for work before it knew what it held")
		}
	}()
	job.AwaitResults(builtIn) // there are no cards left to wake it, so it must have asked what it holds
}

func TestATaskThatFailsDuringAnOutageIsReportedAndNotRunAgain(t *testing.T) {
	t.Parallel()
	c := edgetest.Start(t)
	p, job, g := c.AddPlacer(), c.Upload(1, 100, nil), newGate(0)
	c.Ledger.Open(job)
	var busy, dials atomic.Int32
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		dials.Add(1)
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	c.AddMachine(1, agent.Config{Dial: dial, Hooks: agent.Hooks{
		Busy: func(cores int) { busy.Store(int32(cores)) },
		Attempt: func(ctx context.Context, id ident.Job, task ident.Task, run func() ([]byte, exchange.Failure)) ([]byte, exchange.Failure, bool) {
			g.attempt(ctx, id, task, run)
			return nil, exchange.TimeLimit, true
		},
	}})
	g.awaitHolding(c, job, 1)
	before := dials.Load()
	p.Stop()
	c.Await("the machine has lost its placer", func() bool { return dials.Load() > before })
	close(g.opened)
	c.Await("the task has failed", func() bool { return busy.Load() == 0 })
	c.Revive(p)
	c.Await("the ledger has the failure", func() bool { return job.Reported(exchange.TimeLimit) == 1 })
	if g.ran.Load() != 1 {
		t.Errorf("the task ran %d times", g.ran.Load())
	}
}

func TestOneLongTaskKeepsNoOtherCoreWaiting(t *testing.T) {
	c, job := startJob(t, 200)
	other := c.Upload(200, 100, nil)
	c.Ledger.Open(other)
	g := newGate(0)
	c.AddMachine(1, agent.Config{Cores: 3, Hooks: agent.Hooks{
		Attempt: func(ctx context.Context, id ident.Job, task ident.Task, run func() ([]byte, exchange.Failure)) ([]byte, exchange.Failure, bool) {
			if task.Index() == 0 {
				return g.attempt(ctx, id, task, run)
			}
			result, failure := run()
			return result, failure, true
		},
	}})
	c.Await("the third core has done all the rest", func() bool {
		return job.Reported(exchange.NoFailure) == 199 && other.Reported(exchange.NoFailure) == 199
	})
	close(g.opened)
	job.AwaitResults(builtIn)
	other.AwaitResults(builtIn)
}

func TestABusyMachineSaysSoWithoutPollingAndDropsACancelledTask(t *testing.T) {
	c, job := uploadJob(t, 40, 100)
	job.Held = 1
	c.Ledger.Open(job)
	g := newGate(1)
	m := c.AddMachine(1, g.config())
	g.awaitHolding(c, job, 2)
	before := c.Ledger.Requests()
	c.Ledger.Cancel(job)
	c.Await("the task is ended", func() bool { return g.ran.Load() == 2 && m.Stats().State == agent.Idle })
	if sent := c.Ledger.Requests() - before; sent < 1 || sent > 2 {
		t.Errorf("it sent %d requests meanwhile", sent)
	}
}

func TestAMachineThatOnlySaysThatItStillWorksAsksForNoKey(t *testing.T) {
	c, job := startJob(t, 40)
	g := newGate(0)
	c.AddMachine(1, g.config())
	g.awaitHolding(c, job, 1)
	var asked atomic.Pointer[exchange.Request]
	c.Ledger.SetFate(func(_ ident.Machine, request *exchange.Request) edgetest.Fate {
		if request.Seq == 0 {
			asked.Store(new(*request))
		}
		return edgetest.Answer
	})
	c.Await("it has said so", func() bool { return asked.Load() != nil })
	if request := asked.Load(); len(request.Missed) > 0 {
		t.Errorf("it sent %+v", request)
	}
}

func TestABusyMachineAnswersACall(t *testing.T) {
	c, job := startJob(t, 1)
	g := newGate(0)
	c.AddMachine(1, g.config())
	g.awaitHolding(c, job, 1)
	var asked atomic.Bool
	c.Ledger.SetFate(func(_ ident.Machine, request *exchange.Request) edgetest.Fate {
		if request.Want > 0 && request.Idle == 0 {
			asked.Store(true)
		}
		return edgetest.Answer
	})
	c.Ledger.Call(1)
	c.Await("it has asked, though the shard offers no cards", asked.Load)
}

func TestAResultDoesNotWaitForALongTaskBesideIt(t *testing.T) {
	for _, prompt := range []bool{false, true} {
		t.Run(fmt.Sprint("prompt=", prompt), func(t *testing.T) {
			c, job := uploadJob(t, 4, 100)
			job.Prompt = prompt
			c.Ledger.Open(job)
			g := newGate(2)
			c.AddMachine(1, g.config())
			c.Await("both results are in", func() bool { return job.Reported(exchange.NoFailure) == 2 })
		})
	}
}

func TestPauseFinishesWhatIsHeldAndTakesNoMore(t *testing.T) {
	c, job := startJob(t, 40)
	g := newGate(1)
	m := c.AddMachine(1, g.config())
	g.awaitHolding(c, job, 5)
	m.Pause()
	close(g.opened)
	c.Await("all is acknowledged", func() bool { return m.Stats().Tasks == 5 })
	if job.Dealt() != 5 || m.Stats().State != agent.Paused {
		t.Fatalf("%d groups were dealt, and the machine is %s", job.Dealt(), m.Stats().State)
	}
	m.Resume()
	job.AwaitResults(builtIn)
}

func TestDrainReportsWhatIsHeldAndEnds(t *testing.T) {
	c, job := startJob(t, 40)
	g := newGate(1)
	m := c.AddMachine(1, g.config())
	g.awaitHolding(c, job, 5)
	m.Drain()
	close(g.opened)
	if err := <-m.Ended; err != nil || job.Dealt() != 5 || job.Reported(exchange.NoFailure) != 5 {
		t.Fatalf("it ended with %v, having reported %d of %d", err, job.Reported(exchange.NoFailure), job.Dealt())
	}
}

func TestLeaveReportsWhatIsDoneAndGivesBackTheRest(t *testing.T) {
	c, job := startJob(t, 40)
	g := newGate(1)
	m := c.AddMachine(1, g.config())
	g.awaitHolding(c, job, 5)
	m.Leave()
	err := <-m.Ended
	if done, back := job.Reported(exchange.NoFailure), job.Reported(exchange.Disowned); err != nil || done != 1 || back != 4 || job.Dealt() != 5 {
		t.Fatalf("it ended with %v, having done %d and given back %d of %d", err, done, back, job.Dealt())
	}
}

// The test above leaves with its one result reported already. Here at least one is in no request yet.
func TestLeaveReportsResultsThatWereStillWaiting(t *testing.T) {
	c, job := startJob(t, 5)
	g := newGate(1)
	m := c.AddMachine(1, g.config())
	g.awaitHolding(c, job, 5)
	c.Ledger.SetFate(func(ident.Machine, *exchange.Request) edgetest.Fate { return edgetest.TurnBack })
	before := c.Ledger.Requests()
	g.opened <- struct{}{}
	c.Await("a request is stuck", func() bool { return c.Ledger.Requests() > before })
	g.opened <- struct{}{}
	c.Await("the third task is done", func() bool { return g.held.Load() == 3 })
	m.Leave()
	c.Ledger.SetFate(nil)
	err := <-m.Ended
	if done, back := job.Reported(exchange.NoFailure), job.Reported(exchange.Disowned); err != nil || done != 3 || back != 2 {
		t.Fatalf("it ended with %v, having done %d and given back %d of 5", err, done, back)
	}
}

func TestATaskThatFitsAloneWaitsForMemoryAndOnlyOthersAreGivenBack(t *testing.T) {
	t.Parallel()
	c := edgetest.Start(t)
	c.AddPlacer()
	const KiB = 1 << 10
	documents := [][]byte{
		edgetest.Noise(0, 100*KiB), edgetest.Noise(1, 470*KiB), edgetest.Noise(2, 300*KiB), edgetest.Noise(3, KiB),
		make([]byte, 950*KiB), edgetest.Noise(5, 300*KiB), edgetest.Noise(6, 300*KiB), make([]byte, 950*KiB),
		edgetest.Noise(8, 600*KiB), make([]byte, 2048*KiB), // a record and its plaintext must fit together
	}
	job := c.UploadDocuments(10, nil, func(group uint32) []byte { return documents[group] })
	job.Held = 10
	c.Ledger.Open(job)
	c.AddMachine(1, agent.Config{Cores: 10, Memory: 1024 * KiB})
	c.Await("eight are done and two given back", func() bool {
		return job.Reported(exchange.NoFailure) == 8 && job.Reported(exchange.NoRoom) == 2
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
	identity.Stamps = agent.Stamps{3: {Seq: 1<<63 + 1, Proof: exchange.Proof{1, 15: 2}}}
	saved, _ := json.Marshal(identity)
	var loaded agent.Identity
	if err := json.Unmarshal(saved, &loaded); err != nil || !reflect.DeepEqual(loaded, identity) {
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
