package ledger

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync"
	"time"

	"capline/internal/base/blob"
)

// failureStands outlasts the pause before any chore tries a write again.
const failureStands = 15 * time.Second

// A writeWatch is a store that remembers the writes which fail. The probe only reads, so it passes
// while the store is full, or refuses one folder.
type writeWatch struct {
	blob.Store
	// failures has, for each top folder, the failure of its last write.
	failures sync.Map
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
		w.failures.Store(blob.ErrThrottled, failure{time.Now(), err})
	}
	return version, err
}

// problem gives the latest failure that still stands, or nothing.
func (w *writeWatch) problem() string {
	var latest failure
	for _, f := range w.failures.Range {
		if f := f.(failure); f.at.After(latest.at) {
			latest = f
		}
	}
	if time.Since(latest.at) >= failureStands {
		return ""
	}
	return "a write failed: " + latest.err.Error()
}
