// Package clock tells a ledger the time by what most ledgers' clocks say, so that one wrong clock decides nothing.
//
// The time is a Span. What ages is stamped with its end, and judged by its start. Unless most clocks are wrong,
// nothing then seems older than it is.
package clock

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"capline/internal/base/words"
	"capline/internal/proto/layout"
)

// Tolerance is how far a server's clock may be from the others'.
const Tolerance = time.Hour

// A Span holds the present. It is the middle one of the clocks that are known, or the middle two.
type Span struct{ Earliest, Latest time.Time }

// A Clock is one ledger's.
type Clock struct {
	wall func() time.Time

	mu       sync.Mutex
	readings map[layout.NodeID]reading
}

// A reading is what a peer's clock said. It runs on by the monotonic clock, which nobody sets.
type reading struct{ said, at time.Time }

// New returns the clock of a ledger whose own is wall.
func New(wall func() time.Time) *Clock {
	return &Clock{wall: wall, readings: map[layout.NodeID]reading{}}
}

// Own reads this ledger's own clock.
func (c *Clock) Own() time.Time { return c.wall().Round(0) }

// Hear notes what a peer's clock has just said.
func (c *Clock) Hear(peer layout.NodeID, said time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.readings[peer] = reading{said.Round(0), time.Now()}
}

// Keep forgets the clocks of all but these ledgers.
func (c *Clock) Keep(ledgers []layout.Node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.readings, func(peer layout.NodeID, _ reading) bool {
		return !slices.ContainsFunc(ledgers, func(node layout.Node) bool { return node.ID == peer })
	})
}

// Now returns the time. Until it has heard of another clock, it returns its own and false.
func (c *Clock) Now() (now Span, agreed bool) {
	own := c.Own()
	times := []time.Time{own}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, r := range c.readings {
		times = append(times, r.said.Add(time.Since(r.at)))
	}
	if len(times) < 2 {
		return Span{own, own}, false
	}
	slices.SortFunc(times, time.Time.Compare)
	return Span{times[(len(times)-1)/2], times[len(times)/2]}, true
}

// Problem says how this ledger's clock is wrong. It is empty unless most others show that it is.
func (c *Clock) Problem() string {
	now, _ := c.Now()
	switch own := c.Own(); {
	case own.Sub(now.Latest) > Tolerance:
		return fmt.Sprintf("%s ahead of the other ledgers'", words.Span(own.Sub(now.Latest).Round(time.Minute)))
	case now.Earliest.Sub(own) > Tolerance:
		return fmt.Sprintf("%s behind the other ledgers'", words.Span(now.Earliest.Sub(own).Round(time.Minute)))
	}
	return ""
}
