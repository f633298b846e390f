package policy

import (
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
)

// An urgency is how soon a machine has been told to write.
type urgency uint8

const (
	unsummoned urgency = iota
	summonedSoon
	summonedNow
)

// callOff has a machine ask for its list at once. The kernel takes back, in that turn, the tasks that no longer need its vote.
func (f *fleet) callOff(m *machine) {
	if m.summonable {
		f.summon(m, summonedNow)
	}
}

// summon ends a machine's quiet. A summons may be lost, so one that has had its time to be answered can be sent again.
func (f *fleet) summon(m *machine, how urgency) {
	if m.gone || how <= m.summoned && f.now < m.summonedAt+exchange.StillEvery {
		return
	}
	m.endQuiet(f.now)
	m.summoned, m.summonedAt = how, f.now
	if how == summonedNow {
		f.summons.Now = append(f.summons.Now, m.id)
	} else {
		f.summons.Soon = append(f.summons.Soon, m.id)
	}
}

// Summons returns the machines that have been summoned since the last call. The caller fills in the shard.
func (p *Policy) Summons() wire.Summons {
	summons := p.fleet.summons
	p.fleet.summons = wire.Summons{}
	return summons
}

// Missed tells that a machine's placer has heard nothing of it for some time, and has told it to write. Its quiet ended when that time began.
func (p *Policy) Missed(id ident.Machine, silentFor Moment) {
	if f := &p.fleet; f.hasMet(id) {
		m := f.at(id)
		m.endQuiet(f.now - silentFor)
		m.summoned, m.summonedAt = max(m.summoned, summonedSoon), f.now
	}
}

// KnowsNothingOf reports whether this leader has neither met a machine nor heard that one of its enrollment's has left. Its return is then no news.
func (p *Policy) KnowsNothingOf(id ident.Machine, e ident.Enrollment) bool {
	return !p.fleet.hasMet(id) && (int(e) >= len(p.fleet.left) || !p.fleet.left[e])
}
