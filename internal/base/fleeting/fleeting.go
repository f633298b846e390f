// Package fleeting holds values, such as keys, that must not stay in memory for long.
package fleeting

import (
	"sync"
	"sync/atomic"
	"time"
)

// A Value is dropped when its time is up, whether or not anyone looks at it. The zero Value is empty.
// It is safe for concurrent use.
type Value[T any] struct {
	held atomic.Pointer[T]

	mu     sync.Mutex
	expiry *time.Timer
}

// Load returns what is held, or nil.
func (v *Value[T]) Load() *T { return v.held.Load() }

// Store holds value for a time, in place of whatever was held.
func (v *Value[T]) Store(value *T, lifetime time.Duration) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.store(value, lifetime)
}

// LoadOrMake returns what is held, and first makes it if nothing is.
func (v *Value[T]) LoadOrMake(fresh func() *T, lifetime time.Duration) *T {
	if value := v.Load(); value != nil {
		return value
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	value := v.Load()
	if value == nil {
		value = fresh()
		v.store(value, lifetime)
	}
	return value
}

func (v *Value[T]) store(value *T, lifetime time.Duration) {
	if v.expiry != nil {
		v.expiry.Stop()
	}
	v.held.Store(value)
	v.expiry = time.AfterFunc(lifetime, func() {
		v.mu.Lock()
		defer v.mu.Unlock()
		if v.held.CompareAndSwap(value, nil) {
			v.expiry = nil // it refers to the value
		}
	})
}
