// Package loop is what the parts of one machine share: a lock, a clock, and the goroutines that end with the machine.
//
// The protocol, the runner and the fetcher each keep their own state, and have no goroutine or timer while they are idle.
// They share one lock because nearly every event crosses them: a record arrives, a core starts, and a bid leaves.
package loop

import (
	"context"
	"log/slog"
	"math"
	"math/rand/v2"
	"sync"
	"time"
)

// A Moment is a reading of a machine's monotonic clock.
type Moment = time.Duration

// Never is later than any other moment.
const Never = Moment(math.MaxInt64)

// A Loop orders one machine's events.
type Loop struct {
	sync.Mutex
	sync.WaitGroup
	Born time.Time
	Log  *slog.Logger
	// Advance does whatever the machine's state calls for. Every Change ends with it, so no event needs to know what another has left undone.
	Advance func(now Moment)
	// Ctx lasts as long as the machine runs. It is set before any goroutine starts.
	Ctx context.Context
	// Haste halves the long waits so many times, for tests.
	Haste uint
}

// Now reads the clock.
func (l *Loop) Now() Moment { return time.Since(l.Born) }

// Change makes a change under the lock, and then whatever follows from it.
func (l *Loop) Change(apply func()) {
	l.Lock()
	defer l.Unlock()
	apply()
	l.Advance(l.Now())
}

// BackOff doubles least for each doubling, up to most.
func BackOff(least, most time.Duration, doublings int) time.Duration {
	return min(least<<min(doublings, 16), most)
}

// Jitter returns between a half and one and a half of d.
func Jitter(d time.Duration) time.Duration { return d/2 + rand.N(d) }
