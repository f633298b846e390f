package runner

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/base/must"
	"capline/internal/base/sleep"
	"capline/internal/lab/functiontest"
	"capline/internal/lab/long"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
	"capline/internal/worker/brake"
	"capline/internal/worker/function"
)

// giveCombine gives the runner a combine over a sample's one group.
func (b *bench) giveCombine(s sample, number uint32) *held {
	return b.giveCombineOf(must.Get(builtIn.Run(context.Background(), s.docs)), s, number)
}

func (b *bench) giveCombineOf(result []byte, s sample, number uint32) *held {
	key := s.keys.Group(0).Result(s.id, s.input)
	grant := exchange.Grant{Task: ident.CombineTask(number), Inputs: []exchange.Input{{Key: key, Sealed: key.Seal(s.id, ident.GroupTask(0), result)}}}
	h := &held{sample: s, ended: make(chan struct{}), bench: b}
	h.Task = Task{Grant: grant, Job: s.id, Input: s.input, Function: s.function, Machine: s.machine, Holder: h}
	b.loop.Change(func() {
		b.Admit(&h.Task)
		b.Enqueue(&h.Task)
	})
	return h
}

// A meter stands in for cores. Its documents take a second a byte and its combines a second, and both obey their brakes.
type meter struct {
	// spent counts the quanta of time that work has had.
	spent atomic.Int64
}

const quantum = 50 * time.Millisecond

func (c *meter) spend(ctx context.Context, work time.Duration) {
	for ; work > 0 && brake.Of(ctx).Wait(ctx) == nil; work -= quantum {
		c.spent.Add(1)
		sleep.For(ctx, quantum)
	}
}

func (c *meter) config(cores int, inPieces bool) Config {
	return Config{
		Cores: cores, Each: func(ident.Job) bool { return inPieces },
		Piece: func(ctx context.Context, _ ident.Job, _ ident.Task, docs [][]byte, place int, run func()) {
			c.spend(ctx, time.Duration(len(docs[place]))*time.Second)
			run()
		},
		Attempt: func(ctx context.Context, _ ident.Job, task ident.Task, run func() ([]byte, exchange.Failure)) ([]byte, exchange.Failure, bool) {
			if task.IsCombine() {
				c.spend(ctx, time.Second)
			} else if !inPieces {
				c.spend(ctx, 100*time.Second)
			}
			result, failure := run()
			return result, failure, true
		},
	}
}

func near(got, want time.Duration) bool { return (got - want).Abs() <= 3*quantum }

func TestACombineRunsAtOnceInPlaceOfAHaltedStep(t *testing.T) {
	for _, inPieces := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			var cores meter
			m := newBench(t.Context(), cores.config(2, inPieces))
			var groups [3]*held // The last waits in the queue for longer than LongestQueue.
			for i := range groups {
				groups[i] = m.give(newSample(100))
				synctest.Wait()
			}
			time.Sleep(30*time.Second + quantum/2)
			before := cores.spent.Load()
			combines := []*held{m.giveCombine(newSample(5), 0), m.giveCombine(newSample(5), 1)}
			for i, h := range combines {
				if <-h.ended; h.report.Failure != exchange.NoFailure || !near(h.endedAt, time.Duration(31+i)*time.Second) {
					t.Errorf("combine %d ended at %v, with %v", i, h.endedAt, h.report.Failure)
				}
			}
			if used := time.Duration(cores.spent.Load()-before) * quantum; !near(used, 4*time.Second) {
				t.Errorf("in two seconds, two cores did %v of work", used)
			}
			for i, want := range []time.Duration{100 * time.Second, 102 * time.Second, 200 * time.Second} {
				h := groups[i]
				if h.check(t, builtIn); !near(h.endedAt, want) || !near(time.Duration(h.report.WorkedMicros)*time.Microsecond, 100*time.Second) {
					t.Errorf("group %d ended at %v, and reports %d µs", i, h.endedAt, h.report.WorkedMicros)
				}
			}
			m.checkAllIsFree(t)
		})
	}
}

func TestACombineTakesTheOnlyCoreFromASandbox(t *testing.T) {
	long.Test(t)
	t.Parallel()
	wasm, loader := functiontest.Reactor(t, functiontest.Probe), new(function.Loader)
	asked := function.ModuleSpec(wasm)
	asked.Seconds = spec.MaxSeconds
	terms, program, err := loader.LoadNew(t.Context(), asked, wasm, function.DataFile{}, nil)
	must.Get(0, err)
	m, s := newBench(t.Context(), Config{Cores: 1, Loader: loader}), newSample(1).with([][]byte{[]byte("spin")})
	m.wasm, s.function = wasm, terms
	endless := m.give(s)
	isHalted := func() (begun, halted bool) {
		m.loop.Lock()
		defer m.loop.Unlock()
		return endless.run.begun, endless.run.brake.IsOn() || slices.ContainsFunc(endless.run.active, func(p *piece) bool { return p.brake.IsOn() })
	}
	for begun := false; !begun; begun, _ = isHalted() {
		time.Sleep(time.Millisecond)
	}
	combine := m.giveCombineOf(must.Get(program.Run(t.Context(), [][]byte{[]byte("text")})), s, 0)
	<-combine.ended
	if _, halted := isHalted(); combine.report.Failure != exchange.NoFailure || halted {
		t.Errorf("the combine ends with %v, and the group is still halted: %t", combine.report.Failure, halted)
	}
	m.loop.Change(func() {
		m.Drop(&endless.Task)
		m.FreeRecord(&endless.Task)
	})
	m.checkAllIsFree(t)
}

func TestAStreamOfCombinesLeavesAGroupAboutHalfOfItsCore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cores meter
		m := newBench(t.Context(), cores.config(1, true))
		group := m.give(newSample(100))
		for number := range uint32(250) {
			time.Sleep(time.Second)
			m.giveCombine(newSample(5), number)
		}
		if group.check(t, builtIn); group.endedAt > 200*time.Second+2*LongestQueue {
			t.Errorf("the group ended at %v", group.endedAt)
		}
		m.checkAllIsFree(t)
	})
}

func TestAHaltedMachineStartsNoCombine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cores meter
		m := newBench(t.Context(), cores.config(1, true))
		m.give(newSample(100))
		time.Sleep(time.Second)
		m.loop.Change(func() { m.SetHalted(true, m.loop.Now()) })
		h := m.giveCombine(newSample(5), 0)
		time.Sleep(time.Minute)
		m.loop.Change(func() { m.SetHalted(false, m.loop.Now()) })
		if <-h.ended; !near(h.endedAt, 62*time.Second) {
			t.Errorf("the combine ended at %v", h.endedAt)
		}
		m.checkAllIsFree(t)
	})
}

func TestASmallJobsTasksTakeTheNextFreeCore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newBench(t.Context(), Config{Cores: 1, Piece: aSecondAByte})
		started, queued := m.give(newSample(30, 30, 30)), m.give(newSample(30))
		time.Sleep(2 * LongestQueue)
		small := []*held{m.give(newSample(10, 10)), m.give(newSample(10))}
		for _, h := range small {
			m.loop.Change(func() { m.PutFirst(&h.Task) })
		}
		for h, want := range map[*held]time.Duration{small[0]: 50, small[1]: 60, started: 120, queued: 150} {
			if h.check(t, builtIn); h.endedAt != want*time.Second {
				t.Errorf("a task ended at %v, and not after %d s", h.endedAt, want)
			}
		}
		m.checkAllIsFree(t)
	})
}
