// Package brake halts work where it stands, so that it can go on later with nothing lost.
package brake

import (
	"context"
	"sync"
	"sync/atomic"
)

// A Brake holds the work of the contexts that carry it, while it is on. The zero value is off, and so is nil.
type Brake struct {
	// released is nil while the brake is off.
	released atomic.Pointer[chan struct{}]
	// watchers has a *func() for each call of Watch.
	watchers sync.Map
}

type key struct{}

// With returns a context whose work obeys the brake.
func With(ctx context.Context, b *Brake) context.Context { return context.WithValue(ctx, key{}, b) }

// Of returns a context's brake, or nil.
func Of(ctx context.Context) *Brake {
	b, _ := ctx.Value(key{}).(*Brake)
	return b
}

// Apply turns the brake on.
func (b *Brake) Apply() {
	released := make(chan struct{})
	b.released.CompareAndSwap(nil, &released)
	b.tell()
}

// Release turns it off.
func (b *Brake) Release() {
	if released := b.released.Swap(nil); released != nil {
		close(*released)
	}
	b.tell()
}

// Watch calls changed whenever the brake may have, until stop is called. That call must not block.
func (b *Brake) Watch(changed func()) (stop func()) {
	if b == nil {
		return func() {}
	}
	b.watchers.Store(&changed, nil)
	return func() { b.watchers.Delete(&changed) }
}

func (b *Brake) tell() {
	for changed := range b.watchers.Range {
		(*changed.(*func()))()
	}
}

// IsOn is for work that is halted from outside.
func (b *Brake) IsOn() bool { return b != nil && b.released.Load() != nil }

// Wait returns ctx.Err(), once the brake is off or ctx has ended.
func (b *Brake) Wait(ctx context.Context) error {
	if b == nil {
		return ctx.Err()
	}
	if released := b.released.Load(); released != nil {
		select {
		case <-*released:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}
