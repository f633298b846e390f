package gate

import (
	"context"
	"time"

	"capline/internal/base/sleep"
)

// No connection to another host outlasts a rollback of this one. But a ledger that resumes from a snapshot still has links that
// seem open, for up to deadAfterPulses. So only a word on an old link shows that this ledger has had one unbroken history.
//
// A link carries turns once it is vouched for: by such a word after it opened, or by a muster that has begun since the last.

const lookForWordEvery = 20 * time.Millisecond

// lastWord returns the latest pulse in which a vouched link was heard, or -1 if there is none. The caller holds the lock.
func (g *Gate) lastWord() int64 {
	last := int64(-1)
	for l := range g.links {
		if l.vouched.Load() {
			last = max(last, g.pulses-int64(l.silentPulses.Load()))
		}
	}
	return last
}

// vouch begins a muster on every shard if no older link is left to speak for a new one, or for the next. The caller holds the lock.
func (g *Gate) vouch() {
	last, waiting := g.lastWord(), false
	for l := range g.links {
		if l.attachedAt < last {
			l.vouched.Store(true)
		}
		waiting = waiting || !l.vouched.Load()
	}
	if last < 0 || waiting && g.pulses-last > int64(absentAfterPulses) {
		g.eachShard(func(s *Shard) { s.muster.Begin(); s.nudge() })
		for l := range g.links {
			l.vouched.Store(true)
		}
	}
}

// AwaitContinuity reports, before ctx ends, whether a placer shows that this ledger had not gone back in time when it was asked.
func (g *Gate) AwaitContinuity(ctx context.Context) bool {
	look := func() (now, last int64) {
		g.mu.Lock()
		defer g.mu.Unlock()
		return g.pulses, g.lastWord()
	}
	asked, last := look()
	for 0 <= last && last <= asked && sleep.For(ctx, lookForWordEvery) {
		_, last = look()
	}
	return last > asked
}
