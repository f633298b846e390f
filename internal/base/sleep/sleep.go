// Package sleep waits in a way that a context can cut short.
package sleep

import (
	"context"
	"time"
)

// For returns true after d, or false if ctx ends first.
func For(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// ToBeat returns the time until the next multiple of a period on the wall clock that is at least half a period away.
// Timers that keep to one beat share a wake-up, within a process and between hosts, and waking is most of an idle server's work.
func ToBeat(period time.Duration) time.Duration {
	now := time.Now()
	return now.Add(period).Round(period).Sub(now)
}
