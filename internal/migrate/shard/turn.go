package shard

import (
	"slices"
	"time"

	"capline/internal/migrate/exchange"
	"capline/internal/migrate/job"
	"capline/internal/migrate/roster"
	"capline/internal/proto/ident"
)

// A session is what a shard knows of one machine.
type session struct {
	seq        uint64
	enrollment ident.Enrollment
	barred     bool

	// hand is the tasks, all of run, that the machine was dealt and has not reported.
	run     *run
	hand    []ident.Task
	dealtAt time.Duration
	// rounds is how many tasks each of the machine's cores had to run, one after another.
	rounds uint8

	conduct
	speed
}

func (s *State) session(machine ident.Machine) *session {
	s.sessions, s.due = roster.Grow(s.sessions, machine), roster.Grow(s.due, machine)
	return &s.sessions[machine]
}

// turn serves one request. Only a new sequence number draws, so a request that is lost, repeated or replayed,
// through any placer and under any leader, gets the same hand and costs nothing.
func (s *State) turn(machine ident.Machine, request *exchange.Request) {
	m := &s.sessions[machine]
	fresh := request.Seq > m.seq
	if fresh {
		m.seq = request.Seq
	}
	outcome := Outcome{Machine: machine, Enrollment: m.enrollment, Seq: m.seq, Again: !fresh}
	if s.barred(m) {
		outcome.Dry, outcome.Rest = Resting, barredRest
		s.out.add(outcome, nil)
		return
	}
	if m.run != nil {
		s.takeReports(machine, request, fresh)
	}
	switch {
	case m.run != nil && !s.granting():
		// Hiding the number keeps the machine from moving on, and so disowning a hand that it cannot be sent.
		outcome.Seq, outcome.Dry, outcome.Rest = m.seq-1, Resting, time.Second
		s.out.add(outcome, nil)
		return
	case fresh && request.Want > 0:
		outcome.Dry, outcome.Rest = s.deal(machine, request)
	}
	s.out.add(outcome, m)
}

// takeReports leaves in the hand only what may be sent again, which after a new number is nothing.
func (s *State) takeReports(machine ident.Machine, request *exchange.Request, fresh bool) {
	m := &s.sessions[machine]
	j, left, failures, unexpected, odd, shared := m.run.job, m.hand, 0, 0, 0, 0
	for i := range request.Reports {
		report := &request.Reports[i]
		at := slices.Index(left, report.Task)
		// A replayed failure must not strike a task that the machine has since taken up again.
		if at < 0 || request.Job != j.Order().ID || report.Failure != exchange.NoFailure && !fresh {
			continue
		}
		left[at] = left[0]
		left = left[1:]
		if report.Failure != exchange.NoFailure {
			if failures++; !j.LikelyToFail(report) {
				unexpected++
			}
		} else if s.Rules() >= job.ThirdRules && j.Stranded(report.Task) {
			m.run.rescuers.add(machine)
		}
		switch j.Report(m.enrollment, machine, s.proven(machine), report) {
		case job.Agreed:
			m.vouch()
		case job.Odd:
			odd++
		case job.Shared:
			shared++
		case job.Untold:
		}
	}
	counted, complete := len(m.hand)-len(left), len(left) == 0
	m.earn(counted-failures, failures)
	if counted > failures && s.Rules() >= job.ThirdRules {
		m.run.served.add(machine)
	}
	left = slices.DeleteFunc(left, func(id ident.Task) bool {
		if j.Holds(m.enrollment, id) {
			return false
		}
		j.Lapse(m.enrollment, id) // out of the hand it has no deadline, so nothing may wait for it
		return true
	})
	m.hand = m.hand[:copy(m.hand, left)]
	switch {
	case len(left) > 0 && !fresh:
		return
	case len(left) > 0:
		s.offend(m, len(left), hoarding)
	case 2*(odd+shared) > counted && !m.vouched:
		s.strikeMisfit(machine, shared >= odd)
	case 2*failures > counted:
		s.strikeForFailing(m, 2*unexpected > counted)
	case complete:
		s.credit(m)
		m.run.creditMisfit(machine)
		s.timeHand(m, counted, request.WorkedMicros/uint64(counted))
	}
	s.closeHand(machine)
}

// closeHand gives up on whatever is left in a machine's hand.
func (s *State) closeHand(machine ident.Machine) {
	m := &s.sessions[machine]
	for _, id := range m.hand {
		m.run.job.Lapse(m.enrollment, id)
	}
	m.run.openHands--
	m.run, m.hand, s.due[machine] = nil, m.hand[:0], 0
}

func (s *State) openHand(machine ident.Machine, r *run, cores uint8) {
	m := &s.sessions[machine]
	m.run, m.dealtAt, m.lastHand = r, s.world.Now, uint8(len(m.hand))
	m.rounds = uint8((len(m.hand) + int(cores) - 1) / int(cores))
	if r.openHands++; r.firstDealt == 0 {
		r.firstDealt = s.world.Now
	}
	s.due[machine] = s.world.Now + deadlineSlack
}

// outcomes gathers the answers to one command's turns.
type outcomes struct {
	wanted bool
	list   []Outcome
}

// add records an outcome, with the open hand of the session if it is given one.
func (o *outcomes) add(outcome Outcome, m *session) {
	if !o.wanted {
		return
	}
	if m != nil && m.run != nil {
		j := m.run.job
		outcome.Order, outcome.Exposure = j.Order(), j.Exposure(m.enrollment)
		for _, id := range m.hand {
			outcome.Grants = append(outcome.Grants, exchange.Grant{Task: id, Inputs: j.Inputs(id)})
		}
	}
	o.list = append(o.list, outcome)
}
