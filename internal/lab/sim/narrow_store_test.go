package sim

import (
	"cmp"
	"context"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/base/sleep"
	"capline/internal/proto/layout"
)

// A narrowLine fails large writes after a time, while its fault lasts.
type narrowLine struct {
	blob.Store
	faulty func() bool
	stall  time.Duration
}

func (l narrowLine) Put(ctx context.Context, key string, r io.Reader, size int64) error {
	if size > 500_000 && l.faulty() {
		sleep.For(ctx, l.stall)
		return errStore
	}
	return l.Store.Put(ctx, key, r, size)
}

func TestALeaderWhoseLargeWritesToTheStoreFailGivesWayUntilTheyPass(t *testing.T) {
	t.Parallel()
	for name, stall := range map[string]time.Duration{"refused": 0, "stalled": time.Hour} {
		t.Run(name, func(t *testing.T) {
			play(t, 3, func(w *world) {
				var sick atomic.Pointer[host]
				w.otherStore = func(p *process) blob.Store {
					return narrowLine{storeLine{p, w.bucket}, func() bool { return sick.Load() == p.host }, stall}
				}
				w.open()
				j := w.submitLarge(2, 1<<20)
				leader := w.health().Leader(must.Get(w.customer.Status(w.ctx, j.ID())).Shard)
				sick.Store(w.ledgers[leader-1].host)
				w.volunteer(2)
				time.Sleep(2 * time.Minute)
				if status := must.Get(w.customer.Status(w.ctx, j.ID())); status.State != client.Finished {
					w.failf("the job is %s: %s", status.State, status.Reason)
				}
				w.expectLeadsNothing(leader)
				w.expectProblem("the lead to others")
				sick.Store(nil)
				w.awaitWhole()
			})
		})
	}
}

func (l narrowLine) ReadAt(ctx context.Context, key string, p []byte, off int64) error {
	if len(p) > 500_000 && l.faulty() {
		sleep.For(ctx, l.stall)
		return cmp.Or(ctx.Err(), errStore)
	}
	return l.Store.ReadAt(ctx, key, p, off)
}

func TestALeaderWhoseLargeReadsStallGivesWayUntilTheyPass(t *testing.T) {
	play(t, 3, func(w *world) {
		var sick atomic.Pointer[host]
		w.otherStore = func(p *process) blob.Store {
			return narrowLine{storeLine{p, w.bucket}, func() bool { return sick.Load() == p.host }, time.Hour}
		}
		w.open()
		w.volunteer(2)
		j := w.submitLarge(2, 1<<20)
		w.awaitFinished(j)
		sick.Store(w.ledgers[w.health().Leader(layout.Directory)-1].host)
		overdue := time.AfterFunc(90*time.Second, func() { w.failf("the results do not come") })
		w.recordsOf(j)
		overdue.Stop()
		w.expectProblem("the lead to others")
		sick.Store(nil)
		w.awaitWhole()
	})
}
