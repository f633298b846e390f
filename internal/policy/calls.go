package policy

import (
	"slices"

	"capline/internal/kernel"
	"capline/internal/kernel/roster"
	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
)

// A call offers one task to one owner, whose machines the placers then bring to the shard.
type call struct {
	job   *liveJob
	task  ident.Task
	owner ident.Enrollment
	// deck is Won for a lot's card, or Again for a task that the owner has paid for.
	deck  kernel.Deck
	until Moment
	// answered is set once it is in a machine's turn. It then stands until that has applied.
	answered bool
}

func (c *call) stands(now Moment) bool { return now < c.until && !c.job.over }

func (c *call) isOpen(now Moment) bool { return c.stands(now) && !c.answered }

func (c *call) hangUp() { c.until = 0 }

// A switchboard keeps the open calls.
type switchboard struct {
	fleet *fleet
	// lines is indexed by enrollment, and ringing lists those that have calls.
	lines   []line
	ringing []ident.Enrollment
	// called is the part of ringing that the placers were last told of.
	called []ident.Enrollment
}

type line struct {
	calls  []*call
	listed bool
	// busyUntil is until when the enrollment counts as working through its calls.
	busyUntil Moment
}

// place offers a call to each enrollment of its owner.
func (s *switchboard) place(c *call) *call {
	s.fleet.anyEnrollment(c.owner, func(e ident.Enrollment) bool {
		s.lines = roster.Grow(s.lines, e)
		l := &s.lines[e]
		if l.calls = append(l.calls, c); !l.listed {
			l.listed, s.ringing = true, append(s.ringing, e)
		}
		return false
	})
	return c
}

// pickUp hands an enrollment's open calls, oldest first, to a machine that says whether it takes each.
func (s *switchboard) pickUp(e ident.Enrollment, takes func(*call) bool) {
	if int(e) >= len(s.lines) {
		return
	}
	l, now := &s.lines[e], s.fleet.now
	l.calls = slices.DeleteFunc(l.calls, func(c *call) bool {
		if c.isOpen(now) && takes(c) {
			c.answered, c.until, l.busyUntil = true, never, now+slack+c.job.long
		}
		return !c.isOpen(now)
	})
}

// isAnswering reports whether an owner is taking up its calls, so that one which waits is only queued behind others.
func (s *switchboard) isAnswering(owner ident.Enrollment) bool {
	return s.fleet.anyEnrollment(owner, func(e ident.Enrollment) bool {
		return int(e) < len(s.lines) && s.fleet.now < s.lines[e].busyUntil
	})
}

// waitingFor counts an owner's calls, some of which may have closed.
func (s *switchboard) waitingFor(owner ident.Enrollment) int {
	if int(owner) >= len(s.lines) {
		return 0
	}
	return len(s.lines[owner].calls)
}

// listCalled returns the enrollments that the placers should call. The list is never changed afterwards.
func (s *switchboard) listCalled() []ident.Enrollment {
	s.ringing = slices.DeleteFunc(s.ringing, func(e ident.Enrollment) bool {
		l := &s.lines[e]
		for len(l.calls) > 0 && !l.calls[0].isOpen(s.fleet.now) {
			l.calls[0], l.calls = nil, l.calls[1:]
		}
		l.listed = len(l.calls) > 0
		return !l.listed
	})
	if first := s.ringing[:min(len(s.ringing), wire.MaxCalled)]; !slices.Equal(first, s.called) {
		s.called = slices.Clone(first)
	}
	return s.called
}
