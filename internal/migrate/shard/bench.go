package shard

import (
	"time"

	"capline/internal/migrate/deck"
	"capline/internal/migrate/job"
	"capline/internal/migrate/roster"
	"capline/internal/proto/ident"
)

// What each offence adds to a machine's strikes. A failure may be the task's fault, so it counts least, until others refute it.
const (
	failing  = 1
	hoarding = 2
	refuted  = 3
)

const (
	// A machine is benched for firstBench, doubled for each strike. maxStrikes makes that about four minutes at most.
	firstBench = 125 * time.Millisecond
	maxStrikes = 11
	// suspectStrikes is where jobs stop counting on the owner's headroom.
	suspectStrikes = 4
	// A lie is found out long after it is told, so clean hands earn back a strike only this often.
	forgiveEvery = 5 * time.Second
	// Each result earns a machine one goodwill, and a task that it drops or is refuted on costs offenceCost. It is struck
	// only when it cannot pay, so a fleet in which every machine slips now and then is not benched whole.
	mostGoodwill = 32
	offenceCost  = 4
	// A result that matches another owner's earns this much more. Broken machines and liars never have one.
	agreementGoodwill = 4
)

// conduct is a machine's record.
type conduct struct {
	// vouched is set when a result of the machine's matches another owner's, until it next fails. Clean hands alone may all be lies.
	vouched                 bool
	strikes, goodwill       uint8
	benchedUntil, forgiveAt time.Duration
}

// proven reports whether a machine has done good work, and nothing stands against it in the job of its hand.
func (s *State) proven(machine ident.Machine) bool {
	m := &s.sessions[machine]
	return m.paces > 0 && !s.struck(m.run, machine) && (m.vouched || s.Rules() < job.ThirdRules)
}

func (s *State) struck(r *run, machine ident.Machine) bool {
	return s.sessions[machine].strikes > 0 || r.misfits[machine].strikes > 0
}

// keptFrom keeps a troubled task from machines with strikes, for as long as it takes the others to come free. Broken machines
// are the ones that stand idle, so without this they would draw it one after another until it was given up.
// Newcomers are not kept from it, since the only machines that a shard knows so far may be liars.
func (s *State) keptFrom(r *run, machine ident.Machine) bool {
	doubted := s.struck(r, machine) || s.Rules() < job.ThirdRules && s.sessions[machine].paces == 0
	return doubted && (!r.noneToWaitFor && r.troubled() || s.restsFrom(r, machine))
}

func (r *run) troubled() bool { return r.job.Troubled(2*handTime + deadlineFactor*r.taskTime) }

// reviewWariness finds out whether any machine that is proven, or may be once its hand is back, could take one of
// a troubled job's cards. If none could, a task that always fails would sit out the whole wait before each of its readers.
func (s *State) reviewWariness(r *run) {
	if r.noneToWaitFor = r.troubled() && r.job.Cards() > 0; !r.noneToWaitFor {
		return
	}
	mayDraw := r.job.Drawers()
	for i := range s.sessions {
		m := &s.sessions[i]
		if (m.paces > 0 || m.run != nil) && !s.struck(r, ident.Machine(i)) && !s.barred(m) &&
			s.world.Roster.Standing(m.enrollment).Presence == roster.Reachable && mayDraw(m.enrollment) {
			r.noneToWaitFor = false
			return
		}
	}
}

func (s *State) strike(m *session, strikes uint8) {
	m.strikes = min(m.strikes+strikes, maxStrikes)
	m.benchedUntil = max(m.benchedUntil, s.world.Now+firstBench<<m.strikes)
	m.lastHand = 0
	if strikes > failing {
		m.forgiveAt = m.benchedUntil + forgiveEvery
	}
	if m.strikes >= suspectStrikes {
		s.suspect(m.enrollment, true)
	}
}

func (c *conduct) earn(results, failures int) {
	c.goodwill = uint8(min(mostGoodwill, max(0, int(c.goodwill)+results-failures)))
	c.vouched = c.vouched && failures == 0
}

func (c *conduct) vouch() {
	c.vouched = true
	c.earn(agreementGoodwill, 0)
}

func (s *State) offend(m *session, tasks int, strikes uint8) {
	if left := int(m.goodwill) - tasks*offenceCost; left >= 0 {
		m.goodwill = uint8(left)
		return
	}
	m.goodwill = 0
	s.strike(m, strikes)
}

// strikeForFailing is for a hand that mostly failed. If that was to be expected of its tasks, the machine
// gets no more than one strike until others refute it, or one customer's function could bench the fleet for all the others.
func (s *State) strikeForFailing(m *session, unexpected bool) {
	switch {
	case unexpected || m.strikes == 0:
		s.strike(m, failing)
	case s.world.Rules >= job.SecondRules && m.strikes == failing && m.run.job.Cards() > deck.SearchLimit:
		// So many tasks have yet to fail their last time that resting after each would be most of the job's time.
		m.lastHand = 0
	default:
		s.strike(m, 0)
	}
}

// credit is for a hand that came back whole.
func (s *State) credit(m *session) {
	if m.strikes > 0 && s.world.Now >= m.forgiveAt {
		m.strikes--
		if m.strikes >= refuted {
			m.forgiveAt = s.world.Now + forgiveEvery
		}
	}
	if m.strikes < suspectStrikes {
		s.suspect(m.enrollment, false)
	}
}

func (s *State) benchRefuted() {
	for _, machine := range s.world.Refuted {
		s.offend(&s.sessions[machine], 1, refuted)
	}
	s.world.Refuted = s.world.Refuted[:0]
}
