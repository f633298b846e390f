package supply

import (
	"context"
	"errors"
	"sync/atomic"
)

// ErrBusy reports that too many reads already wait for the blob store.
var ErrBusy = errors.New("too many reads are waiting for the blob store: try again shortly")

// A quota is an amount that is taken without waiting, or not at all.
type quota struct {
	limit int64
	used  atomic.Int64
}

func (b *quota) take(n int64) bool {
	for {
		used := b.used.Load()
		if used+n > b.limit {
			return false
		}
		if b.used.CompareAndSwap(used, used+n) {
			return true
		}
	}
}

func (b *quota) give(n int64) { b.used.Add(-n) }

// A line lets a few callers work and a bounded number wait, and turns away the rest.
type line struct {
	present quota
	working chan struct{}
}

func newLine(working int, waiting int64) *line {
	return &line{present: quota{limit: int64(working) + waiting}, working: make(chan struct{}, working)}
}

// run calls work when its turn comes, with a context that bounds the wait and the work together.
func (l *line) run(ctx context.Context, work func(context.Context) error) error {
	if !l.present.take(1) {
		return ErrBusy
	}
	defer l.present.give(1)
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	select {
	case l.working <- struct{}{}:
		defer func() { <-l.working }()
		return work(ctx)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// drain waits for those at work.
func (l *line) drain() {
	for range cap(l.working) {
		l.working <- struct{}{}
	}
	for range cap(l.working) {
		<-l.working
	}
}
