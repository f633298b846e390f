package sim

import (
	"context"
	"fmt"
	"iter"
	"sync/atomic"
	"testing"
	"time"

	"capline/internal/base/blob"
	"capline/internal/proto/layout"
)

// A fussyLine puts each listing, creation and read of a range to a fault first.
type fussyLine struct {
	blob.Store
	fault func(ctx context.Context, verb string) error
}

func (l fussyLine) Create(ctx context.Context, key string, data []byte) error {
	if err := l.fault(ctx, "create"); err != nil {
		return err
	}
	return l.Store.Create(ctx, key, data)
}

func (l fussyLine) ReadAt(ctx context.Context, key string, p []byte, off int64) error {
	if err := l.fault(ctx, "range"); err != nil {
		return err
	}
	return l.Store.ReadAt(ctx, key, p, off)
}

func (l fussyLine) List(ctx context.Context, prefix string) iter.Seq2[blob.Info, error] {
	if err := l.fault(ctx, "list"); err != nil {
		return func(yield func(blob.Info, error) bool) { yield(blob.Info{}, err) }
	}
	return func(yield func(blob.Info, error) bool) {
		for info, err := range l.Store.List(ctx, prefix) {
			if err == nil {
				err = l.fault(ctx, "list-some") // as with a wrong MTU, which lets an empty listing pass
			}
			if !yield(info, err) || err != nil {
				return
			}
		}
	}
}

// openFussy founds a cluster in which one verb fails for the hosts that are chosen later.
func (w *world) openFussy(verb string, stalls bool) (choose func(sick func(*host) bool)) {
	var chosen atomic.Pointer[func(*host) bool]
	w.otherStore = func(p *process) blob.Store {
		return fussyLine{storeLine{p, w.bucket}, func(ctx context.Context, made string) error {
			if sick := chosen.Load(); made != verb || sick == nil || !(*sick)(p.host) {
				return nil
			} else if stalls {
				select {
				case <-ctx.Done():
					return ctx.Err()
				case <-time.After(10 * time.Second):
				}
			}
			return errStore
		}}
	}
	w.open()
	return func(sick func(*host) bool) { chosen.Store(&sick) }
}

func TestALeaderGivesWayWhileOneKindOfItsRequestsFails(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		verb   string
		stalls bool
	}{
		"listings-refused": {"list", false}, "listings-stalled": {"list", true}, "longer-listings-stalled": {"list-some", true},
		"creations-refused": {"create", false}, "ranges-refused": {"range", false},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, 3, func(w *world) {
				choose := w.openFussy(c.verb, c.stalls)
				if c.verb == "list-some" {
					w.demand(errorOf(w.submit(w.ctx, w.customer)), "giving the customer a list")
				}
				leader := w.health().Leader(layout.Directory)
				choose(func(h *host) bool { return h == w.ledgers[leader-1].host })
				for began := time.Now(); errorOf(w.submit(w.ctx, w.customer)) != nil; {
					if time.Since(began) > 90*time.Second {
						w.failf("no submit succeeds, and ledger %d leads, where %d did", w.health().Leader(layout.Directory), leader)
					}
				}
				w.expectProblem(fmt.Sprintf("ledger %d cannot use the blob store", leader))
				choose(func(*host) bool { return false })
				w.awaitWhole()
			})
		})
	}
}

func TestTheStatusNamesAStoreThatRefusesEverybodysListings(t *testing.T) {
	play(t, 3, func(w *world) {
		choose := w.openFussy("list", false)
		choose(func(*host) bool { return true })
		time.Sleep(time.Minute)
		w.expectProblem("fails listings")
		choose(func(*host) bool { return false })
		w.awaitWhole()
	})
}
