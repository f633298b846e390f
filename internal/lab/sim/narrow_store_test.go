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
		var nextFallsSick atomic.Bool // Any ledger may be asked for the results.
		w.otherStore = func(p *process) blob.Store {
			isSick := func() bool {
				if nextFallsSick.Swap(false) {
					sick.Store(p.host)
				}
				return sick.Load() == p.host
			}
			return narrowLine{storeLine{p, w.bucket}, isSick, time.Hour}
		}
		w.open()
		w.volunteer(2)
		j := w.submitLarge(2, 1<<20)
		w.awaitFinished(j)
		w.resultsOf(j)
		nextFallsSick.Store(true)
		overdue := time.AfterFunc(90*time.Second, func() { w.failf("the results do not come, or the ledger keeps its leads") })
		w.recordsOf(j)
		for !w.hasProblem("the lead to others") {
			time.Sleep(time.Second)
		}
		overdue.Stop()
		sick.Store(nil)
		w.awaitWhole()
	})
}
