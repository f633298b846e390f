// Package latch holds things up for as long as any of several overlapping faults lasts.
package latch

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"capline/internal/base/sleep"
)

// A Latch is open until it is held, and opens again when every hold is released. The zero value is open.
type Latch struct {
	// reopened is nil while the latch is open, so that passing an open latch takes no lock.
	reopened atomic.Pointer[chan struct{}]

	mu    sync.Mutex
	holds int
	since time.Time
	total time.Duration
}

// Hold closes the latch, until a matching Release.
func (l *Latch) Hold() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.holds++
	if l.holds == 1 {
		l.since = time.Now()
		l.reopened.Store(new(make(chan struct{})))
	}
}

// Release ends one hold.
func (l *Latch) Release() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.holds--
	if l.holds == 0 {
		l.total += time.Since(l.since)
		close(*l.reopened.Swap(nil))
	}
}

// Held reports whether the latch is closed.
func (l *Latch) Held() bool { return l.reopened.Load() != nil }

// Wait returns true once the latch is open, or false if ctx ends first.
func (l *Latch) Wait(ctx context.Context) bool {
	for reopened := l.reopened.Load(); reopened != nil; reopened = l.reopened.Load() {
		select {
		case <-*reopened:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// Spend returns true once the latch has been open for d in all, or false if ctx ends first.
func (l *Latch) Spend(ctx context.Context, d time.Duration) bool {
	return l.SpendSome(ctx, d) == 0 && l.Wait(ctx)
}

// SpendSome waits until the latch has been open for d in all, or ctx ends, and returns what is left of d.
func (l *Latch) SpendSome(ctx context.Context, d time.Duration) time.Duration {
	for d > 0 && ctx.Err() == nil && l.Wait(ctx) {
		began, before, slept := time.Now(), l.heldFor(), d
		if !sleep.For(ctx, d) {
			slept = min(d, time.Since(began))
		}
		d -= max(0, slept-(l.heldFor()-before))
	}
	return max(0, d)
}

func (l *Latch) heldFor() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.holds > 0 {
		return l.total + time.Since(l.since)
	}
	return l.total
}
