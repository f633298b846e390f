package fleeting

import (
	"sync"
	"sync/atomic"
	"time"
)

// A Crowd drops very many values with one timer for each second. A timer for each value would delay every other timer
// of the process, since Go's scheduler passes over all that a processor has whenever one of them is brought forward.
// The zero Crowd is ready. It is safe for concurrent use.
type Crowd[T any] struct {
	mu    sync.Mutex
	began time.Time
	// Each list in due has a timer that has yet to take the lock.
	due map[time.Duration][]*Member[T]
}

// A Member is the place of one value, always of the same Crowd. The zero Member is empty.
type Member[T any] struct {
	held  atomic.Pointer[T]
	dueAt time.Duration
}

// Load returns what is held, or nil.
func (m *Member[T]) Load() *T { return m.held.Load() }

// Store has a member hold value, in place of whatever it held, for a time or up to a second less.
func (c *Crowd[T]) Store(m *Member[T], value *T, lifetime time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.due == nil {
		c.began, c.due = time.Now(), map[time.Duration][]*Member[T]{}
	}
	now := time.Since(c.began)
	at := (now + lifetime).Truncate(time.Second)
	if c.due[at] == nil {
		time.AfterFunc(at-now, func() { c.drop(at) })
	}
	c.due[at], m.dueAt = append(c.due[at], m), at
	m.held.Store(value)
}

func (c *Crowd[T]) drop(at time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, m := range c.due[at] {
		if m.dueAt == at {
			m.held.Store(nil)
		}
	}
	delete(c.due, at)
}
