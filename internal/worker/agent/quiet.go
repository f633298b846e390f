package agent

import (
	"math/rand/v2"
	"time"

	"capline/internal/proto/wire"
)

// A machine that holds work writes to its shard every stillEvery, unless a reply has given it quiet.
// Its heartbeats then show its placer that it is there, and the placer tells it when the shard wants it to write.

// quiet is a lane's leave to say nothing.
type quiet struct {
	// until is when it ends.
	until moment
	// voidAt, unless it is never, is when a summons ends it, whatever replies say. That stands until the lane's next letter.
	voidAt moment
	// mustList is set from a summons to write at once until the lane has asked for its list.
	mustList bool
}

// grant follows each reply, whose word replaces the last.
func (q *quiet) grant(length time.Duration, now moment) {
	if length > 0 {
		q.until = now + length
	} else {
		q.until = min(q.until, now)
	}
}

// stillDue is when a lane that holds work must write, if it has had no other cause to.
// A summons brings that no nearer than for a machine with no quiet, or a shard that is slow to hear would be sent ever more letters.
func (a *Agent) stillDue(l *lane) moment {
	every := a.stillEvery()
	return max(l.heardAt+every, min(l.quiet.until+every, l.quiet.voidAt))
}

// handleSpeak has no effect on a halted machine, which behaves like one that sleeps.
func (a *Agent) handleSpeak(body []byte, now moment) error {
	var speak wire.Speak
	if err := speak.Decode(body); err != nil {
		return err
	}
	if speak.Shard == 0 || a.runner.Halted() {
		return nil
	}
	switch l := a.lane(speak.Shard); {
	case l.tally.owed() > 0 && speak.Now:
		l.quiet.mustList = true
	case l.tally.owed() > 0:
		l.quiet.voidAt = min(l.quiet.voidAt, now+rand.N(a.stillEvery()*2/3))
	case !speak.Now && !l.open: // The shard waits for a task that the machine does not know of.
		l.unlisted = true
	}
	return nil
}

// giveUpQuiet is for a machine whose heartbeats have stopped. Its letters tell the shards not to count on them.
func (a *Agent) giveUpQuiet(now moment) {
	for _, l := range a.lanes {
		if l.quiet.until > now {
			l.quiet.until, l.quiet.mustList = now, l.tally.owed() > 0
		}
	}
}
