package sim

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/base/sleep"
	"capline/internal/lab/drill/fleet"
	"capline/internal/proto/api"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
	"capline/internal/worker/agent"
	"capline/internal/worker/brake"
)

// A toiler is a new owner's machine with one core, on which a group's first document takes a second, and a combine a minute.
type toiler struct {
	*agent.Agent
	name string
	host *host
	disk fleet.Disk
	// second is the time.Duration of a group's second document.
	second atomic.Int64
	// letters counts those to shards, begun the documents that it has started, and working those that it is at.
	letters, begun, working atomic.Int32
}

func (w *world) addToiler(name string, takes time.Duration) *toiler {
	token, _ := w.account(client.Owner, name)
	line := w.visitor(name)
	m := &toiler{name: name, host: line.host}
	m.second.Store(int64(takes))
	identity := must.Get(agent.EnrollVia(w.ctx, line.dial, must.Get(agent.NewIdentity(token.Encode()))))
	m.Agent = must.Get(agent.New(identity, agent.Config{Cores: 1, Loader: &w.loader, Dial: line.dial, Saved: &m.disk, Hooks: agent.Hooks{
		Each: func(ident.Job) bool { return true }, Piece: m.toil, Attempt: m.attempt,
		Sent: func(_ string, request wire.Request) { m.letters.Add(int32(len(request.Letters))) },
	}}))
	go func() { _ = m.Run(w.ctx) }()
	return m
}

func (m *toiler) toil(ctx context.Context, _ ident.Job, _ ident.Task, _ [][]byte, place int, run func()) {
	m.begun.Add(1)
	m.working.Add(1)
	defer m.working.Add(-1)
	for spent := time.Duration(0); spent == 0 || place > 0 && spent < time.Duration(m.second.Load()); spent += time.Second {
		if brake.Of(ctx).Wait(ctx) != nil || !sleep.For(ctx, time.Second) {
			return
		}
	}
	run()
}

func (m *toiler) attempt(ctx context.Context, _ ident.Job, task ident.Task, run func() ([]byte, exchange.Failure)) ([]byte, exchange.Failure, bool) {
	if task.IsCombine() {
		sleep.For(ctx, time.Minute)
	}
	result, failure := run()
	return result, failure, true
}

func (m *toiler) hasSavedWork() bool { return len(must.Get(m.disk.Tasks())) > 0 }

// submitLong sends one group of two documents.
func (w *world) submitLong(combine bool) *client.Job {
	var docs []client.Document
	for i := range 2 {
		docs = append(docs, client.Document{ID: fmt.Sprint(i), Bytes: fmt.Append(nil, api.NewSecret().Hash())})
	}
	input := client.InputOf([][]client.Document{docs})
	j := must.Get(client.NewJob(w.newFolder(), input, client.JobOptions{Cap: client.Percent(100), NoCombine: !combine}))
	_, err := w.customer.Submit(w.ctx, j, input, nil)
	w.demand(err, "submitting")
	return j
}

// within demands that something comes true in a time.
func (w *world) within(limit time.Duration, what string, holds func() bool) {
	began := time.Now()
	for !holds() {
		if time.Sleep(50 * time.Millisecond); time.Since(began) > limit {
			w.failf("it takes over %v until %s", limit, what)
		}
	}
}

// quietPair has two machines at the second document of a job's one group, which takes them so long.
func (w *world) quietPair(takes time.Duration) (a, b *toiler, j *client.Job) {
	w.open()
	a, b = w.addToiler("a", takes), w.addToiler("b", takes)
	j = w.submitLong(false)
	time.Sleep(80 * time.Second)
	w.awaitLetter(a)
	return a, b, j
}

// awaitLetter returns just after a machine has written, when most of its quiet is ahead.
func (w *world) awaitLetter(m *toiler) {
	before := m.letters.Load()
	w.within(exchange.MostQuiet, m.name+" writes", func() bool { return m.letters.Load() > before })
	time.Sleep(time.Second)
}

func (w *world) unplug(m *toiler) (undo func()) {
	var ways [][2]*host
	for _, p := range w.placers {
		ways = append(ways, [2]*host{m.host, p.host}, [2]*host{p.host, m.host})
	}
	return w.network.cut(ways)
}

func TestMachinesAtLongTasksSeldomWriteAndANewLeaderWaitsForThem(t *testing.T) {
	play(t, 3, func(w *world) {
		a, _, j := w.quietPair(5 * time.Minute)
		spare := w.addToiler("spare", time.Second)
		before := a.letters.Load()
		time.Sleep(90 * time.Second)
		if letters := a.letters.Load() - before; letters > 3 {
			w.failf("in ten times its usual gap a machine wrote %d letters", letters)
		}
		w.awaitLetter(a)
		leader := w.health().Leader(must.Get(w.customer.Status(w.ctx, j.ID())).Shard)
		kill(w.ledgers[leader-1])
		before = a.letters.Load()
		w.within(exchange.StillEvery+3*time.Second, "the new leader hears of the machine", func() bool { return a.letters.Load() > before })
		if status := w.awaitFinished(j); status.Reads != 2 || spare.begun.Load() > 0 {
			w.failf("one group took %d reads", status.Reads)
		}
	})
}

func TestAMachineThatFreezesOrHaltsWhileQuietIsMissedWithinHalfAMinute(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(*world, *toiler){
		"Unplugged": func(w *world, m *toiler) { w.unplug(m) },
		"Halted":    func(_ *world, m *toiler) { m.Halt() },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, 3, func(w *world) {
				a, _, j := w.quietPair(time.Hour)
				late := func() int { return must.Get(w.customer.Status(w.ctx, j.ID())).Bounds.Late }
				time.Sleep(time.Minute)
				w.awaitLetter(a)
				if late() > 0 {
					w.failf("a quiet machine counts as late")
				}
				stop(w, a)
				time.Sleep(25 * time.Second)
				if late() != 1 {
					w.failf("%d attempts are late", late())
				}
			})
		})
	}
}

func TestAQuietMachineThatWasBrieflyUnpluggedKeepsItsTask(t *testing.T) {
	play(t, 3, func(w *world) {
		a, _, j := w.quietPair(4 * time.Minute)
		w.addToiler("spare", time.Minute)
		plugIn := w.unplug(a)
		time.Sleep(30 * time.Second)
		plugIn()
		if status := w.awaitFinished(j); status.Reads != 2 {
			w.failf("one group took %d reads", status.Reads)
		}
	})
}

func TestAQuietMachineStopsWithinSecondsOfLosingItsTask(t *testing.T) {
	t.Parallel()
	for name, take := range map[string]func(*world, *client.Job) error{
		"Cancelled": func(w *world, j *client.Job) error { return errorOf(w.customer.Cancel(w.ctx, j.ID())) },
		"Suspended": func(w *world, _ *client.Job) error {
			return w.operator.SetStanding(w.ctx, client.StandingRequest{Role: client.Owner, Names: []string{"a"}, Standing: api.Suspended})
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, 3, func(w *world) {
				a, _, j := w.quietPair(time.Hour)
				if !a.hasSavedWork() {
					w.failf("the machine has saved nothing")
				}
				w.demand(take(w, j), "taking the task")
				w.within(6*time.Second, "the machine has dropped the task", func() bool { return a.working.Load() == 0 && !a.hasSavedWork() })
			})
		})
	}
}

// One reader of a group is unplugged for long enough to be copied, and the copy decides the group after its return. Its combine keeps the job open.
func TestADecidedTaskIsCalledOffAndHandedOutAgainIfAMergeReopensIt(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		var machines []*toiler
		for i := range 5 {
			machines = append(machines, w.addToiler(fmt.Sprint("owner-", i), time.Minute))
		}
		var readers []*toiler
		awaitReaders := func(count int, limit time.Duration) *toiler {
			w.within(limit, fmt.Sprint(count, " machines have begun the group"), func() bool {
				for _, m := range machines {
					if m.begun.Load() > 0 && !slices.Contains(readers, m) {
						readers = append(readers, m)
					}
				}
				return len(readers) >= count
			})
			return readers[count-1]
		}
		time.Sleep(5 * time.Second)
		j := w.submitLong(true)
		status := func() client.JobStatus { return must.Get(w.customer.Status(w.ctx, j.ID())) }
		slow, first := awaitReaders(1, time.Minute), awaitReaders(2, time.Minute)
		slow.second.Store(int64(time.Hour))
		time.Sleep(2 * time.Second)
		plugIn := w.unplug(slow)
		second := awaitReaders(3, 3*time.Minute)
		plugIn()
		time.Sleep(55 * time.Second)
		if slow.working.Load() == 0 || !slow.hasSavedWork() {
			w.failf("the slow machine has stopped before the group is decided")
		}
		w.within(2*time.Minute, "the group is decided", func() bool { return status().Accepted == 1 })
		w.within(2*time.Second, "the slow machine has dropped it", func() bool { return slow.working.Load() == 0 && !slow.hasSavedWork() })
		time.Sleep(5 * time.Second)
		const reads = 3 + 2 // of the group, and of its combine
		if stats := slow.Stats(); stats.Failures > 0 || stats.Tasks > 0 || status().Reads != reads {
			w.failf("the slow machine has done %+v, and there are %d reads", stats, status().Reads)
		}

		slow.second.Store(int64(time.Second))
		w.demand(errorOf(w.operator.Merge(w.ctx, first.name, second.name)), "merging")
		w.within(time.Minute, "the slow machine has confirmed the result", func() bool { return slow.Stats().Tasks == 1 })
		if now := status(); now.Grants != reads || len(now.Dependent)+len(now.Disputed) > 0 {
			w.failf("after the merge the job is %+v", now)
		}
		w.awaitFinished(j)
	})
}

func TestAfterAColdStartAnIdleMachineSpendsNoNumberAndStillGetsWork(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		fleet := w.addKeepers("owner", 5)
		w.finish(w.customer)
		time.Sleep(10 * time.Second)
		var before []agent.Stamps
		for _, k := range fleet {
			before = append(before, k.identity.Load().Stamps)
		}
		killAll(w.servers())()
		w.awaitWhole()
		time.Sleep(time.Minute)
		for i, k := range fleet {
			if after := k.identity.Load().Stamps; !maps.Equal(after, before[i]) {
				w.failf("a machine's stamps were %v, and are now %v", before[i], after)
			}
		}
		for range 6 { // one for each shard
			w.finish(w.customer)
		}
	})
}
