package agent

import (
	"time"

	"capline/internal/proto/exchange"
)

// A task may take hours, and a volunteer who pauses wants the machine now. So a paused machine halts what it has not
// finished, and then behaves like one that sleeps: it says nothing, and the shards decide how long to wait for it.
// Giving the tasks back would lose their work, and cost each a read.
const (
	// pauseGrace is time enough for all that a machine holds of short tasks.
	pauseGrace = 20 * time.Second
	// haltedListEvery is how often a halted machine asks what it still holds, to free the memory and disk of the rest.
	// It is long beside the silence after which a shard counts a machine as away.
	haltedListEvery = 10 * time.Minute
)

// Pause takes no more work until Resume, and halts whatever is still in hand after pauseGrace.
func (a *Agent) Pause() { a.haltIn(pauseGrace >> a.config.haste) }

// Halt is Pause with no grace, for a machine that its owner wants now.
func (a *Agent) Halt() { a.haltIn(0) }

func (a *Agent) haltIn(grace time.Duration) {
	a.loop.Change(func() {
		if at := a.loop.Now() + grace; !a.paused || at < a.haltAt {
			a.paused, a.haltAt = true, at
			time.AfterFunc(grace, func() { a.loop.Change(func() {}) })
		}
	})
}

// Resume undoes Pause and Halt.
func (a *Agent) Resume() { a.loop.Change(func() { a.paused = false }) }

// stillEvery is how often the machine writes to a shard at which it holds work. That leaves the request time to arrive.
func (a *Agent) stillEvery() time.Duration {
	if a.runner.Halted() {
		return haltedListEvery >> a.config.haste
	}
	return exchange.StillEvery * 9 / 10
}
