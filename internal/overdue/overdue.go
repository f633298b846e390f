// Package overdue counts operations that are still running past their time.
package overdue

import (
	"sync/atomic"
	"time"
)

// A Counter is safe for concurrent use. Its zero value is ready.
type Counter struct{ late atomic.Int64 }

// Watch counts an operation from when it has taken limit until done is called.
func (c *Counter) Watch(limit time.Duration) (done func()) {
	timer := time.AfterFunc(limit, func() { c.late.Add(1) })
	return func() {
		if !timer.Stop() {
			c.late.Add(-1)
		}
	}
}

// Count returns how many are overdue now.
func (c *Counter) Count() int64 { return c.late.Load() }
