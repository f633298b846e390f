package sim

import (
	"bytes"
	"context"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"capline/internal/base/blob"
	jobs "capline/internal/proto/job"
)

// A tardyLine's store takes 4 s for a segment, and stores it even if the sender has left by then.
type tardyLine struct {
	blob.Store
	began func()
}

func (l tardyLine) Put(ctx context.Context, key string, r io.Reader, size int64) error {
	if !strings.HasPrefix(key, jobs.SegmentsFolder) {
		return l.Store.Put(ctx, key, r, size)
	}
	data, err := io.ReadAll(r)
	if err != nil {
		return err
	}
	l.began()
	answer := make(chan error, 1)
	time.AfterFunc(4*time.Second, func() { answer <- l.Store.Put(context.WithoutCancel(ctx), key, bytes.NewReader(data), size) })
	select {
	case err := <-answer:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func TestADeletionWhileLargeResultsAreOnTheirWayToTheStore(t *testing.T) {
	play(t, 3, func(w *world) {
		writing := make(chan struct{})
		began := sync.OnceFunc(func() { close(writing) })
		w.otherStore = func(p *process) blob.Store { return tardyLine{storeLine{p, w.bucket}, began} }
		w.open()
		w.volunteer(2)
		j := w.submitLarge(2, 1536)
		<-writing
		if err := w.customer.Delete(w.ctx, j.ID()); err != nil {
			w.failf("the first call to delete gives %v", err)
		}
		for range 50 {
			if time.Sleep(100 * time.Millisecond); w.segmentBytes() > 0 {
				w.failf("a segment landed after the deletion")
			}
		}
	})
}
