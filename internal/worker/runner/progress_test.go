package runner

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
)

// stalled supplies never come.
type stalled struct{ Supplies }

func (stalled) Module(ctx context.Context, _ ident.Job, _ spec.Hash) ([]byte, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func (stalled) Data(ctx context.Context, _ ident.Job, _ spec.Data) (string, func() bool, error) {
	<-ctx.Done()
	return "", nil, ctx.Err()
}

func (h *held) progressAfter(d time.Duration) (p exchange.Progress) {
	time.Sleep(d)
	h.bench.loop.Change(func() {
		h.bench.Foresee(h.bench.loop.Now())
		p, _ = h.Progress()
	})
	return p
}

func TestATaskThatWaitsForItsModuleOrItsDataTellsOfNoWork(t *testing.T) {
	for _, data := range []spec.Data{{}, {Bytes: 1}} {
		synctest.Test(t, func(t *testing.T) {
			m, s := newBench(t.Context(), Config{Cores: 2}), newSample(10)
			m.supplies, s.function = stalled{}, spec.Spec{Module: spec.Hash{1}, Format: spec.Matched, Data: data}
			for _, h := range []*held{m.give(s), m.give(s)} {
				if p := h.progressAfter(150 * time.Second); p.WorkedMillis != 0 || m.Started() != 2 {
					t.Errorf("with %d tasks started, one says %+v", m.Started(), p)
				}
			}
		})
	}
}

func TestATaskThatWaitsToStartAgainTellsOfNoWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newBench(t.Context(), Config{Cores: 1, Piece: aSecondAByte})
		h := m.give(newSample(100, 100))
		running := h.progressAfter(10 * time.Second)
		m.loop.Change(func() { m.Drop(&h.Task) })
		if waiting := h.progressAfter(10 * time.Second); running.WorkedMillis == 0 || waiting.WorkedMillis != 0 {
			t.Errorf("it says %+v as it runs, and %+v as it waits", running, waiting)
		}
	})
}

func TestEveryFinishedDocumentShowsInTheProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newBench(t.Context(), Config{Cores: 1, Piece: func(ctx context.Context, _ ident.Job, _ ident.Task, _ [][]byte, _ int, run func()) {
			sleep.For(ctx, time.Minute)
			run()
		}})
		h := m.give(newSample(1<<20, 1, 1, 1, 1))
		before := h.progressAfter(time.Second)
		for range 4 {
			p := h.progressAfter(time.Minute)
			if p.Done <= before.Done || p.Done == exchange.AllDone {
				t.Errorf("after %+v it says %+v", before, p)
			}
			before = p
		}
		h.check(t, builtIn)
	})
}
