package ledger

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/base/blob"
)

// A rationer takes a burst of swaps of each cell, and then one a second. A cell that is left alone earns its burst back.
type rationer struct {
	blob.Store
	mu     sync.Mutex
	burst  time.Duration
	spent  map[string]time.Time
	writes int
}

func (*rationer) Load(context.Context, string) ([]byte, blob.Version, error) { return nil, "", nil }

func (r *rationer) Swap(_ context.Context, key string, _ blob.Version, _ []byte) (blob.Version, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.writes++
	owed := max(0, time.Until(r.spent[key]))
	if owed > r.burst {
		return "", fmt.Errorf("%w: SlowDown", blob.ErrThrottled)
	}
	r.spent[key] = time.Now().Add(owed + time.Second)
	return "", nil
}

func TestThrottlingIsNamedUntilTheStoreTakesABurstAndNoLonger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &rationer{burst: time.Minute, spent: map[string]time.Time{}}
		w := &writeWatch{Store: store}
		go w.retryThrottled(t.Context(), "marks/burst")
		for err := error(nil); err == nil; {
			_, err = w.Swap(t.Context(), "marks/0", "", nil)
		}
		for second := range 600 {
			if time.Sleep(time.Second); w.problem() == "" {
				t.Fatalf("after %d idle seconds a store that still throttles is not named", second)
			}
		}

		store.mu.Lock()
		store.burst, store.writes = time.Hour, 0
		store.mu.Unlock()
		time.Sleep(longestBurstGap + time.Second)
		if problem := w.problem(); problem != "" {
			t.Errorf("of a store that throttles no more, it says %q", problem)
		}
		store.mu.Lock()
		store.writes = 0
		store.mu.Unlock()
		if time.Sleep(time.Hour); store.writes > 0 {
			t.Errorf("an idle ledger made %d writes to a sound store", store.writes)
		}
	})
}

func TestAnotherJobsWriteDoesNotHideARefusedFolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var suspect string
		w := &writeWatch{suspect: func(folder string) { suspect = folder }}
		_ = w.watch("archives/results/a/1", 1, func() error { return blob.ErrThrottled })
		_ = w.watch("archives/results/b/1", 1, func() error { return nil })
		if w.problem() == "" || suspect != "archives" {
			t.Errorf("the problem is %q, and the suspect %q", w.problem(), suspect)
		}
		if _ = w.watch("archives/results/a/2", 1, func() error { return nil }); w.problem() != "" {
			t.Error("a failure outlasts a write to its own folder")
		}
	})
}

type undeletable struct{ blob.Store }

func (undeletable) DeletePrefix(context.Context, string) error { return blob.ErrThrottled }

func TestARefusedDeletionIsNamedUntilTheNextSweep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &writeWatch{Store: undeletable{}}
		_ = w.DeletePrefix(t.Context(), "keys/a")
		if time.Sleep(25 * time.Second); w.problem() == "" {
			t.Error("it is not named")
		}
	})
}
