package policy

import (
	"slices"
	"time"

	"capline/internal/proto/exchange"
)

// A machine writes only when the shard would act on its word, so each reply says how long it may keep quiet.
// The shard need not foresee that well. It summons the machine if it wants word sooner, and the placer, which hears
// the heartbeats, tells of one that has gone or frozen. journal/quiet.md has the measurements.

// In a job that is ending, the shard's word on an attempt is out of date by at most one part in staleParts of its age.
const staleParts = 3

// A contact is what a shard has told a machine about when to write.
type contact struct {
	// summonable is the machine's word that it can be told so.
	summonable bool
	// summoned stands from summonedAt until the machine's next letter.
	summoned               urgency
	summonedAt, quietUntil Moment
}

// silentFrom is when a machine's silence begins to count against it.
func (m *machine) silentFrom() Moment { return max(m.heardAt, m.quietUntil) }

func (c *contact) endQuiet(at Moment) { c.quietUntil = min(c.quietUntil, at) }

// grantQuiet completes the reply to a turn.
func (f *fleet) grantQuiet(a *Ask, m *machine, runs map[uint32]*run) {
	m.summonable = a.Request.Summonable
	if !a.OnlyBid {
		m.summoned = unsummoned
	}
	m.endQuiet(f.now)
	if m.summonable && m.summoned == unsummoned && !f.isSilent(m) {
		a.Quiet = f.quietFor(m, runs).Truncate(time.Second)
	}
	if a.Quiet > 0 {
		m.quietUntil = f.now + a.Quiet
	}
}

// quietFor is how much longer than usual the shard can do without a machine's word.
func (f *fleet) quietFor(m *machine, runs map[uint32]*run) time.Duration {
	if len(m.held) == 0 {
		return 0
	}
	gap := exchange.MostQuiet
	for i := range m.held {
		switch h := &m.held[i]; {
		case h.job.over || h.stage == writtenOff:
		case h.neglected || !runs[h.job.Number()].admitted:
			return 0
		case h.job.ending():
			gap = min(gap, h.timeToExcuse(f.now)/2, (f.now-h.startedAt())/staleParts)
		default:
			gap = min(gap, h.timeToExcuse(f.now)/2)
		}
	}
	return max(0, gap-exchange.StillEvery)
}

// timeToExcuse is the least time in which an attempt could be found kept too long, unless its machine says that it has been waiting.
func (h *holding) timeToExcuse(now Moment) time.Duration {
	return max(LostAfter, 2*h.job.timeLimit()) - (h.keptUntil(now) - h.excused())
}

// reviewQuiet summons a machine that holds work if the shard now has news for it, or needs its word sooner than it said.
// One that is overdue is summoned too, since it may be keeping to an earlier leader's word, or have missed a summons.
func (f *fleet) reviewQuiet(m *machine, barred bool, runs map[uint32]*run) {
	isCalledOff := func(h holding) bool { return h.job.over || !h.job.Awaits(m.enrollment, h.task) }
	switch silence := f.now - m.silentFrom(); {
	case silence >= 0:
		if (m.summonable || m.heardAt == 0) && exchange.StillEvery < silence && silence < LostAfter {
			f.summon(m, summonedSoon)
		}
	case barred || slices.ContainsFunc(m.held, isCalledOff):
		f.callOff(m)
	case -silence > f.quietFor(m, runs)+exchange.StillEvery:
		f.summon(m, summonedSoon)
	}
}
