package ledger

import (
	"context"
	"errors"
	"io"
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
	// failures has, for each top folder, the failure of its last write.
	failures sync.Map
	// throttled is set from a swap that was throttled until the store has taken a burst of them.
	throttled atomic.Pointer[error]
}

type failure struct {
	at  time.Time
	err error
}

func (w *writeWatch) note(key string, err error) error {
	folder, _, _ := strings.Cut(key, "/")
	if err == nil || errors.Is(err, blob.ErrExists) {
		w.failures.Delete(folder)
	} else if !errors.Is(err, context.Canceled) {
		w.failures.Store(folder, failure{time.Now(), err})
	}
	return err
}

func (w *writeWatch) Put(ctx context.Context, key string, r io.Reader, size int64) error {
	return w.note(key, w.Store.Put(ctx, key, r, size))
}

func (w *writeWatch) Create(ctx context.Context, key string, data []byte) error {
	return w.note(key, w.Store.Create(ctx, key, data))
}

// Swap notes only throttling, which the next success does not disprove. A replica tells of its mark's other failures.
func (w *writeWatch) Swap(ctx context.Context, key string, old blob.Version, value []byte) (blob.Version, error) {
	version, err := w.Store.Swap(ctx, key, old, value)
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
	for _, f := range w.failures.Range {
		if f := f.(failure); f.at.After(latest.at) {
			latest = f
		}
	}
	if time.Since(latest.at) < failureStands {
		return "a write failed: " + latest.err.Error()
	} else if err := w.throttled.Load(); err != nil {
		return "a write failed, and the store has not taken many in a row since: " + (*err).Error()
	}
	return ""
}
