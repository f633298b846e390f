package policy

import (
	"slices"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

const (
	// canvassed is how many owners one job calls at a time, only to hear from them.
	canvassed = 128
	// A roll call takes more at a time if it must, to go round within rollTakes.
	rollTakes = LostAfter / 4
)

// A canvass calls owners whose bids the shard would otherwise not see. The placers offer none unasked once the fresh cards are gone,
// and few in an overload, but a call needs no credit. So no old news of an owner keeps out the new, and no bid waits for ever.
type canvass struct {
	setting
	called []ident.Enrollment
	// once is set if one bid from each will do. A call that stands is answered again in every round.
	once bool
	// The owners from the place next on are called at nextAt.
	next   int
	nextAt Moment
}

// review calls those who seem unable to run a job that lacks owners, and the others if the job is starved or wants a sign of them.
// A roll call adds all whose last bid is growing old, with room or without.
// Machines keep to one shard, so the end of a job with long tasks adds those whose pace this one has not heard.
func (c *canvass) review(lacksOwners, roll bool) {
	j, f := c.job, c.fleet
	wantsSigns, wantsPaces := f.now < j.signsUntil, j.ending() && j.awaited > 0 && j.longTask(f.stranger.pace) > exchange.StillEvery
	if !lacksOwners && !j.starved && !wantsSigns && !roll && !wantsPaces {
		c.called, c.nextAt = nil, 0
		return
	}
	if f.now < c.nextAt {
		return
	}
	c.called, c.nextAt, c.once = nil, f.now+slack, !roll && !lacksOwners && !j.starved && !wantsSigns
	most, isFresh := canvassed, func(m *machine) bool { return m.bidUntil > 0 && f.now < m.bidUntil+rollTakes }
	isPaced, left := func(m *machine) bool {
		return m.saidPace > 0 || m.gone || m.bidUntil > 0 && f.now < m.bidUntil+exchange.StillEvery
	}, len(j.pool().reachable)
	if roll {
		most = max(most, len(j.pool().reachable)/int(rollTakes/slack))
	} else if c.once {
		most, left = 4*canvassed, min(left, ownersPerSurvey)
	}
	for ; left > 0 && len(c.called) < most; left-- {
		c.next = (c.next + 1) % len(j.pool().reachable)
		owner := j.pool().reachable[c.next]
		if fits := c.willFit(owner); !fits && lacksOwners || fits && (wantsSigns || j.starved && c.hasRoom(owner)) || roll && !f.anyMachine(owner, isFresh) ||
			wantsPaces && !f.anyMachine(owner, isPaced) {
			f.anyEnrollment(owner, func(e ident.Enrollment) bool {
				c.called = append(c.called, e)
				return false
			})
		}
	}
	slices.Sort(c.called)
}
