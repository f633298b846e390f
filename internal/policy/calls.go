package policy

import (
	"slices"

	"capline/internal/kernel"
	"capline/internal/kernel/roster"
	"capline/internal/proto/ident"
)

// A call offers one task to one owner, whose machines the placers then bring to the shard.
type call struct {
	job   *liveJob
	task  ident.Task
	owner ident.Enrollment
	// deck is Won for a lot's card, or Again for a task that the owner has paid for.
	deck kernel.Deck
	// onlyReminds is set if it is for the machine that holds the task, so that no other may take that over.
	onlyReminds bool
	// Whoever ends it early sets until to zero.
	placedAt, until Moment
	// A lot judges an owner by one of its machines, which has this drawback. alternative is the time that the next in its order would take.
	drawback, alternative Moment
	// answered is set once it is in a machine's turn. It then stands until that has applied.
	answered bool
}

func (c *call) stands(now Moment) bool { return now < c.until && !c.job.over }

func (c *call) isOpen(now Moment) bool { return c.stands(now) && !c.answered }

// A switchboard keeps the open calls.
type switchboard struct {
	fleet *fleet
	// lines is indexed by enrollment, and ringing lists those that have calls.
	lines   []line
	ringing []ident.Enrollment
}

type line struct {
	calls  []*call
	listed bool
	// busyUntil is until when the enrollment counts as working through its calls.
	busyUntil Moment
}

func (s *switchboard) lineOf(e ident.Enrollment) *line {
	s.lines = roster.Grow(s.lines, e)
	return &s.lines[e]
}

// keep ends those of some calls that fail a test, and returns those that stand.
func (s *switchboard) keep(calls []*call, test func(*call) bool) []*call {
	return slices.DeleteFunc(calls, func(c *call) bool {
		if !test(c) {
			c.until = 0
		}
		return !c.stands(s.fleet.now)
	})
}

// place offers a call to each enrollment of its owner.
func (s *switchboard) place(c *call) *call {
	c.placedAt = s.fleet.now
	s.fleet.anyEnrollment(c.owner, func(e ident.Enrollment) bool {
		l := s.lineOf(e)
		l.calls = append(l.calls, c)
		if !l.listed {
			l.listed, s.ringing = true, append(s.ringing, e)
		}
		return false
	})
	return c
}

// pickUp hands an enrollment's open calls, oldest first, to a machine that says whether it takes each.
func (s *switchboard) pickUp(e ident.Enrollment, takes func(*call) bool) {
	l, now := s.lineOf(e), s.fleet.now
	l.calls = slices.DeleteFunc(l.calls, func(c *call) bool {
		if c.isOpen(now) && takes(c) {
			c.answered, c.until, l.busyUntil = true, never, now+slack+2*c.job.meanSize(c.task)
		}
		return !c.isOpen(now)
	})
}

// hopesForBetter reports whether a lot's card should not go to a machine yet, while the lot calls others. That is if the next whom
// the lot has named would be done sooner. Or it is in poor standing, and then for longer the more reads
// are at stake and the nearer the task is to being parked.
func (s *switchboard) hopesForBetter(c *call, m *machine, idle bool) bool {
	j, waited := c.job, s.fleet.now-c.placedAt
	if s.fleet.excess(m, j) > tolerance {
		return waited < surveyEvery*Moment(j.FanIn(c.task))+beat*Moment(max(0, j.Standing(c.task).Readers-j.terms.Quorum()))
	}
	return waited < slack && j.isWorthHaste(c.task) && s.fleet.timeOn(m, j, c.task, idle) > c.alternative+j.freshFor+beat
}

// isAnswering reports whether an owner is taking up its calls, so that one which waits is only queued behind others.
func (s *switchboard) isAnswering(owner ident.Enrollment) bool {
	return s.fleet.anyEnrollment(owner, func(e ident.Enrollment) bool { return s.fleet.now < s.lineOf(e).busyUntil && !s.fleet.hasLeft(e) })
}

// listCalled returns the enrollments that the placers should call, in a list that is valid until the next change.
func (s *switchboard) listCalled() []ident.Enrollment {
	s.ringing = slices.DeleteFunc(s.ringing, func(e ident.Enrollment) bool {
		l := &s.lines[e]
		for len(l.calls) > 0 && !l.calls[0].isOpen(s.fleet.now) {
			l.calls[0], l.calls = nil, l.calls[1:]
		}
		l.listed = len(l.calls) > 0
		return !l.listed
	})
	return s.ringing
}

// appendInTurn appends all of some lists, or as much as there is room for. Each turn then goes on from where the last stopped.
func appendInTurn(dst []ident.Enrollment, room, turn int, lists ...[]ident.Enrollment) []ident.Enrollment {
	total, skip := 0, 0
	for _, list := range lists {
		total += len(list)
	}
	if total > room {
		skip = turn * room % total
	}
	for i, left := 0, min(room, total); left > 0; i++ {
		list := lists[i%len(lists)]
		from := min(skip, len(list))
		part := list[from:min(len(list), from+left)]
		dst, skip, left = append(dst, part...), skip-from, left-len(part)
	}
	return dst
}
