package ledger

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"capline/internal/base/blob"
	"capline/internal/base/sleep"
)

// failureStands outlasts the pause before any chore tries a write again.
const failureStands = 15 * time.Second

// A store that has throttled is tried after a gap that doubles between these.
const shortestBurstGap, longestBurstGap = 5 * time.Second, time.Minute

// A writeWatch is a store that remembers the writes which fail. The probe only reads, so it passes
// while the store is full, or refuses one folder.
type writeWatch struct {
	blob.Store
	// failures has, for each folder, the failure of its last write.
	failures sync.Map
	// suspect, if set, hears of the top folder of each write that fails, and of small ones that are slow.
	suspect func(folder string)
	// suspectSize, if set, first hears the size of each that fails.
	suspectSize func(folder string, bytes int64)
	load        storeLoad
	// suspectRead, if set, hears of each blob whose read fails.
	suspectRead func(key string)
	// suspectVerb, if set, hears of each listing or creation that fails, and its top folder.
	suspectVerb func(folder, key string, v verb)
	// throttled is set from a swap that was throttled until the store has taken a burst of them.
	throttled atomic.Pointer[error]
}

type failure struct {
	at  time.Time
	err error
}

// smallWrite is the most bytes that take a sound store no longer than none.
const smallWrite = 64 << 10

func (w *writeWatch) watch(key string, size int64, write func() error) error {
	if size > smallWrite {
		defer w.load.add(size)()
	}
	began := time.Now()
	err := write()
	failed := w.note(path.Dir(key), err)
	if top, _, _ := strings.Cut(key, "/"); failed && w.suspectSize != nil {
		w.suspectSize(top, size)
	}
	w.judge(key, failed)
	if size >= 0 && size <= smallWrite {
		w.judgePace(began)
	}
	return err
}

func (w *writeWatch) note(what string, err error) (failed bool) {
	if err == nil || errors.Is(err, blob.ErrExists) {
		w.failures.Delete(what)
	} else if failed = !errors.Is(err, context.Canceled); failed {
		w.problem() // which forgets the old ones, though nobody may ask for the status
		w.failures.Store(what, &failure{time.Now(), err})
	}
	return failed
}

// noteDeletion has a failure stand for longer, since the sweeps that repeat a deletion rest for longer.
func (w *writeWatch) noteDeletion(key string, err error) error {
	if what := "deleting " + key; w.note(what, err) {
		w.failures.Store(what, &failure{time.Now().Add(failureStands), fmt.Errorf("the store does not delete: %w", err)})
		w.judge(key, true)
	}
	return err
}

func (w *writeWatch) Delete(ctx context.Context, key string) error {
	return w.noteDeletion(key, w.Store.Delete(ctx, key))
}

func (w *writeWatch) DeletePrefix(ctx context.Context, prefix string) error {
	return w.noteDeletion(prefix, w.Store.DeletePrefix(ctx, prefix))
}

// judgePace blames no folder in particular, so trials go where the ledger's others are.
func (w *writeWatch) judgePace(began time.Time) { w.judge("marks/", time.Since(began) >= slowRequest) }

func (w *writeWatch) judge(key string, bad bool) {
	if top, _, _ := strings.Cut(key, "/"); bad && w.suspect != nil {
		w.suspect(top)
	}
}

func (w *writeWatch) Put(ctx context.Context, key string, r io.Reader, size int64) error {
	return w.watch(key, size, func() error { return w.Store.Put(ctx, key, r, size) })
}

func (w *writeWatch) Create(ctx context.Context, key string, data []byte) error {
	began := time.Now()
	err := w.watch(key, int64(len(data)), func() error { return w.Store.Create(ctx, key, data) })
	w.judgeVerb(creating, key, began, err)
	return err
}

func (w *writeWatch) judgeVerb(v verb, key string, began time.Time, err error) {
	if top, _, _ := strings.Cut(key, "/"); top != "" && w.suspectVerb != nil && wentBadly(began, err) {
		w.suspectVerb(top, key, v)
	}
}

// Swap notes only throttling, which the next success does not disprove. A replica tells of its mark's other failures.
func (w *writeWatch) Swap(ctx context.Context, key string, old blob.Version, value []byte) (blob.Version, error) {
	began := time.Now()
	version, err := w.Store.Swap(ctx, key, old, value)
	w.judgePace(began)
	if errors.Is(err, blob.ErrThrottled) {
		w.throttled.Store(&err)
	}
	return version, err
}

// retryThrottled tells a passing SlowDown from a store that limits each key after a burst, until ctx ends.
// Time alone does not, since an idle cluster writes nothing that could be throttled.
func (w *writeWatch) retryThrottled(ctx context.Context, key string) {
	for pause := shortestBurstGap; sleep.For(ctx, pause); {
		seen := w.throttled.Load()
		if seen == nil {
			continue
		}
		if pause = min(2*pause, longestBurstGap); blob.TryBurst(ctx, w.Store, key) == nil && w.throttled.CompareAndSwap(seen, nil) {
			pause = shortestBurstGap
		}
	}
}

// problem gives the latest failure that still stands, or nothing.
func (w *writeWatch) problem() string {
	var latest failure
	for folder, f := range w.failures.Range {
		if f := f.(*failure); time.Since(f.at) >= failureStands {
			w.failures.CompareAndDelete(folder, f)
		} else if f.at.After(latest.at) {
			latest = *f
		}
	}
	if time.Since(latest.at) < failureStands {
		return "a write failed: " + latest.err.Error()
	} else if err := w.throttled.Load(); err != nil {
		return "a write failed, and the store has not taken many in a row since: " + (*err).Error()
	}
	return ""
}
