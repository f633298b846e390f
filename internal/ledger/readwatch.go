package ledger

import (
	"context"
	"errors"
	"io"
	"iter"
	"time"

	"capline/internal/base/blob"
)

// The probe reads one tiny blob, so it passes while listings or larger reads fail or stall.

func wentBadly(began time.Time, err error) bool {
	if errors.Is(err, context.Canceled) {
		return time.Since(began) >= probeTimeout // A caller who leaves so late may have given up.
	}
	return err != nil && !errors.Is(err, blob.ErrNotFound) && !errors.Is(err, blob.ErrRange) && !errors.Is(err, blob.ErrExists)
}

func (w *writeWatch) judgeRead(key string, began time.Time, err error) {
	if w.suspectRead != nil && wentBadly(began, err) {
		w.suspectRead(key)
	}
}

func (w *writeWatch) List(ctx context.Context, prefix string) iter.Seq2[blob.Info, error] {
	return func(yield func(blob.Info, error) bool) {
		began := time.Now()
		for info, err := range w.Store.List(ctx, prefix) {
			w.judgeVerb(listing, prefix, began, err)
			if !yield(info, err) {
				return
			}
		}
	}
}

func (w *writeWatch) ReadAt(ctx context.Context, key string, p []byte, off int64) error {
	began := time.Now()
	err := w.Store.ReadAt(ctx, key, p, off)
	w.judgeRead(key, began, err)
	return err
}

func (w *writeWatch) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	began := time.Now()
	body, err := w.Store.Get(ctx, key)
	w.judgeRead(key, began, err)
	if err != nil {
		return nil, err
	}
	return watchedBody{body, func(err error) { w.judgeRead(key, began, err) }}, nil
}

type watchedBody struct {
	io.ReadCloser
	broke func(error)
}

func (b watchedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if err != nil && !errors.Is(err, io.EOF) {
		b.broke(err)
	}
	return n, err
}

func tryListing(ctx context.Context, store blob.Store, prefix string) error {
	for _, err := range store.List(ctx, prefix) {
		return err
	}
	return nil
}

// tryReading reads the first bytes of a blob. One that is not there is no failure, if the read says so too.
func tryReading(ctx context.Context, store blob.Store, key string, bytes int64) error {
	info, err := store.Stat(ctx, key)
	if errors.Is(err, blob.ErrNotFound) {
		info.Size, err = 1, nil
	}
	if bytes = min(bytes, info.Size, blob.MaxWhole); err == nil && bytes > 0 {
		err = store.ReadAt(ctx, key, make([]byte, bytes), 0)
	}
	if errors.Is(err, blob.ErrNotFound) || errors.Is(err, blob.ErrRange) {
		return nil
	}
	return err
}
