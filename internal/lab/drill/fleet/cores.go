package fleet

import (
	"sync"
	"sync/atomic"
	"time"
)

// cores keeps account of what one machine's cores do while it is not paused.
type cores struct {
	count int
	// total is the busy time of a whole subfleet, in nanoseconds.
	total *atomic.Int64

	mu              sync.Mutex
	running, pauses int
	// settled is the time up to which the account is made, and freeSince when a core last fell idle after none was.
	settled, freeSince time.Time
	// asking is set from a request for work until keys come, and starved is the part of that with a core idle.
	asking  bool
	starved time.Duration
}

func (c *cores) someIdle() bool { return c.pauses == 0 && c.running < c.count }

// change brings the account up to now, and then applies a change.
func (c *cores) change(apply func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	if c.pauses == 0 && c.running > 0 {
		c.total.Add(int64(c.running) * int64(now.Sub(c.settled)))
	}
	if !c.someIdle() {
		c.freeSince = now
	} else if c.asking {
		c.starved += now.Sub(c.settled)
	}
	c.settled = now
	apply()
}

func (c *cores) state() (running int, paused, asking bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.running, c.pauses > 0, c.asking
}

// occupy sets how many cores have a task.
func (c *cores) occupy(running int) { c.change(func() { c.running = running }) }

// pause counts a pause that starts, or with -1 one that ends. What the machine had waited before it does not count.
func (c *cores) pause(pauses int) { c.change(func() { c.pauses, c.starved = c.pauses+pauses, 0 }) }

// ask notes that the machine has let it be known that it wants work.
func (c *cores) ask() { c.change(func() { c.asking = true }) }

// waited returns for how long a core was idle while the machine asked for the keys that have just come.
func (c *cores) waited(asked time.Time) (wait time.Duration) {
	c.change(func() {
		if wait = c.starved; !c.asking { // another reply has come since this one was asked for
			wait = min(c.settled.Sub(asked), c.settled.Sub(c.freeSince))
		}
		c.asking, c.starved = false, 0
	})
	return wait
}
