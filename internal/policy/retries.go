package policy

import (
	"maps"
	"slices"

	"capline/internal/kernel"
	"capline/internal/kernel/roster"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

const (
	// extraTries is how many readers beyond its quorum a task may have before it is parked, and how many failures
	// its owners may try again after. Fewer would park sound tasks where a third of the fleet lies.
	extraTries = 14
	// Where the groups that came through took more further readers than that allows for, a task may have triesMargin times their mean.
	// That mean is taken as if triesDoubt more had needed none, or one unlucky group would set it.
	triesMargin, triesDoubt = 8, 4
	// firstRetries is how many tasks are retried at once before any has a result. Each result allows one more.
	firstRetries = 32
	// leastFailed is how many tasks must be parked or faulty before the function is blamed.
	leastFailed = 8
	// An owner counts as reachable for two minutes after it has gone. Fewer than mayHaveGone are taken to have.
	mayHaveGone = 4
)

// retries finds a task the votes that it lacks: from new readers, or from the owners who have paid for it and left it undone.
type retries struct {
	setting
	tasks    *tasks
	budget   *budget
	combiner *combiner
	lots     *lots

	// retrying has the tasks that have been given further cards, and waiting those that wait for a place among them.
	retrying map[ident.Task]bool
	waiting  []ident.Task
	// parked has the tasks that have used their tries, or have gone wrong for every owner who could try them.
	parked map[ident.Task]bool
	// recalls has the calls that ask an owner to take a task up again.
	recalls map[ident.Task][]*call
	// So many groups were accepted after further readers, and had so many of those in all. Parked tasks were last held against parkedAt readers.
	recovered, recoveredAfter, parkedAt int
	// What was dealt before waivedAt is not waited for, since the limit was raised to do without it.
	waivedAt Moment
	// largeChanged is set while the limit that large groups need may be another than was last found.
	largeChanged bool
}

// sound counts the groups that have a result for every document.
func (r *retries) sound() int { return int(r.job.Counts().Accepted - r.job.Counts().Faulty) }

// failing reports whether most of the tasks that have come to an end have failed. The last readers of those were drawn by lot,
// so this is the fleet's word on the function, and not that of the machines that ask most. Once it is on record only the customer ends it.
func (r *retries) failing() bool {
	failed, note := len(r.parked)+int(r.job.Counts().Faulty), &r.job.note
	return (failed >= leastFailed && failed > r.sound() || note.Hold == job.HoldFailing || note.Failing != "") && !note.Tolerated
}

func (r *retries) mostTries() int { return extraTries * int(1+r.job.note.Retries) }

// mostReaders goes by groups that have a sound result, since those show the fleet's faults and not the function's.
func (r *retries) mostReaders() int {
	tries := max(extraTries, triesMargin*r.recoveredAfter/(r.recovered+triesDoubt))
	return min(kernel.MaxReaders, r.job.terms.Quorum()+tries+r.mostTries()-extraTries)
}

// noteAccepted counts the further readers that a group took.
func (r *retries) noteAccepted(id ident.Task) {
	s := r.job.Standing(id)
	if extra := s.Readers - r.job.terms.Quorum(); extra > 0 && s.Verdict == kernel.Accepted && !s.Answer.Faulty() {
		r.recovered, r.recoveredAfter = r.recovered+1, r.recoveredAfter+extra
	}
}

// noteFailure lets the owner try again at once, which is free, if the job has no reads to spare.
func (r *retries) noteFailure(id ident.Task, e ident.Enrollment) {
	if int(r.tasks.state(id).failures) <= r.mostTries() && r.job.Awaits(e, id) && !r.budget.spend(id) {
		r.recall(id, e)
	}
}

func (r *retries) recall(id ident.Task, e ident.Enrollment) {
	r.tasks.state(id).tracked = true
	r.budget.recalled += int64(r.job.FanIn(id))
	r.recalls[id] = append(r.recalls[id], r.board.place(&call{job: r.job, task: id, owner: e, deck: kernel.Again, until: r.fleet.now + slack}))
}

// keepRecalls drops those of a task that have ended, or are of no more use.
func (r *retries) keepRecalls(id ident.Task) {
	before := len(r.recalls[id])
	if before == 0 {
		return
	}
	calls := r.board.keep(r.recalls[id], func(c *call) bool { return r.job.Awaits(c.owner, id) })
	r.budget.recalled -= int64((before - len(calls)) * r.job.FanIn(id))
	if r.recalls[id] = calls; len(calls) == 0 {
		delete(r.recalls, id)
	}
}

// endNeedlessRecalls is for a task that is about to be copied. The call of an owner who is at work again would stand in for
// the copy until it ran out, and meanwhile the budget would have that read to spend again.
func (r *retries) endNeedlessRecalls(id ident.Task) {
	for _, c := range r.recalls[id] {
		if !r.hasLeftUndone(c.owner, id) {
			c.until = 0
		}
	}
}

// review sees to it that as many owners work on a task, or are asked to, as it lacks votes. Every change to a task ends here.
func (r *retries) review(id ident.Task) {
	j, s, state := r.job, r.job.Standing(id), r.tasks.state(id)
	j.spill()
	r.reviewBar(id)
	r.lots.follow(id, s.Extra)
	r.keepRecalls(id)
	r.noteWanted(id, 0)
	if !s.Verdict.NeedsWork() {
		r.settle(id, s.Verdict)
		return
	}
	cards := max(0, r.unmanned(id, &s))
	if cards > 0 {
		cards -= r.recallNeeded(id, &s, cards)
		cards -= r.recallExpected(id, &s, cards)
		cards -= r.recallFailed(id, &s, cards)
	}
	if state.doubled && r.unmanned(id, &s) >= 0 && s.Readers+cards+farOff < r.mostReaders() && r.newReaders(id, &s, cards+1) > cards {
		cards++
	}
	if delete(r.parked, id); cards == 0 && s.Extra == 0 {
		return
	}
	r.noteWanted(id, max(0, cards-s.Extra))
	// A further card waits for the fresh ones, which would otherwise wait for its place in the line.
	if state.tracked = true; cards > 0 && s.Fresh > 0 {
		return
	}
	switch {
	case s.Readers+cards > r.mostReaders():
		cards = 0
		r.park(id)
	case r.hasRunOutOfOwners(id) && s.Extra > 0:
		r.park(id) // its cards stay, for an owner who may yet come
	case cards > s.Extra && !r.admit(id):
		return
	}
	if cards != s.Extra {
		*j.commands = j.commands.SetReaders(j.order.ID, id, uint8(s.Readers+s.Fresh+cards))
	}
}

func (r *retries) noteWanted(id ident.Task, cards int) {
	s := r.tasks.state(id)
	r.budget.wanted += int64((cards - int(s.wanted)) * r.job.FanIn(id))
	s.wanted = uint8(cards)
}

// unmanned is how many of the votes that a task lacks nobody is working on, or will be by a fresh card or a recall.
func (r *retries) unmanned(id ident.Task, s *kernel.Standing) int {
	return s.Lacking - int(r.tasks.state(id).awaited) - s.Fresh - len(r.recalls[id])
}

// newReaders counts, up to most, the further readers that a task could have, now or once those who are full have room. A group must
// leave enough owners who have not read it to combine it, and a combine that can be cut up finds readers for its parts.
// Where there are few, only those count who have just bid, since a reader too many cannot be undone.
func (r *retries) newReaders(id ident.Task, s *kernel.Standing, most int) int {
	f, spare := r.fleet, -s.Fresh
	if !id.IsCombine() && s.Verdict == kernel.Open {
		spare -= r.job.combineReads()
	}
	sure := spare
	for _, e := range r.job.pool().reachable {
		if !r.job.Admits(e) || r.hasRoom(e) && !r.couldTake(e, id) {
			continue
		}
		if spare++; f.anyMachine(e, func(m *machine) bool { return f.now < m.bidUntil && !m.gone }) {
			sure++
		}
		if sure == most || spare == most+mayHaveGone {
			return most
		}
	}
	if r.combiner.canSplit(id) {
		return most
	}
	if spare > max(0, sure) {
		r.job.signsUntil = f.now + 2*slack
	}
	return max(0, sure)
}

// canSpareReader reports whether a task could have a copy. Copies must not use up its readers, which would park it while machines still work on it.
func (r *retries) canSpareReader(id ident.Task) bool {
	s := r.job.Standing(id)
	wanted := max(1, r.unmanned(id, &s)+1)
	return s.Readers+wanted+r.job.terms.Quorum() <= r.mostReaders() && r.newReaders(id, &s, wanted) == wanted
}

// recallNeeded is the rule for few owners: one that a task cannot do without is called for as long as it is known,
// and only its failures count as tries. It returns how many it has called, of the votes that the task lacks.
func (r *retries) recallNeeded(id ident.Task, s *kernel.Standing, lacking int) int {
	if s.Readers == 0 || int(r.tasks.state(id).failures) > r.mostTries() {
		return 0
	}
	return r.recallSome(id, lacking-r.newReaders(id, s, lacking), func(ident.Enrollment) bool { return true })
}

// recallExpected waits for owners whom an outage or a suspension has kept from a task, if the job is short of reads.
// New readers would spend those for good, and the limit would then have to rise. It returns how many it has called.
func (r *retries) recallExpected(id ident.Task, s *kernel.Standing, lacking int) int {
	// A task's own cards are among the job's needs already.
	if s.Readers == 0 || r.fleet.now >= r.fleet.expectedUntil || !r.budget.isShort(max(0, lacking-s.Extra)*r.job.FanIn(id)) {
		return 0
	}
	return r.recallSome(id, lacking, func(e ident.Enrollment) bool {
		return r.fleet.anyMachine(e, func(m *machine) bool {
			h := m.find(r.job, id)
			return h != nil && r.fleet.now < h.expectedUntil && h.dealtAt >= r.waivedAt
		})
	})
}

// recallFailed has owners who failed a group try again, which is free, where new readers would leave too few with room to combine it.
// It returns how many it has called.
func (r *retries) recallFailed(id ident.Task, s *kernel.Standing, lacking int) int {
	f, failures := r.fleet, int(r.tasks.state(id).failures)
	if failures == 0 || failures > r.mostTries() || id.IsCombine() || r.job.combineReads() == 0 {
		return 0
	}
	short := lacking + s.Fresh + r.job.combineReads()
	for _, e := range r.job.pool().reachable {
		if r.couldTake(e, id) {
			if short--; short <= 0 {
				return 0
			}
		}
	}
	return r.recallSome(id, min(lacking, short), func(e ident.Enrollment) bool {
		return f.isThere(e) && f.anyMachine(e, func(m *machine) bool { return f.isReady(m, r.job) && m.find(r.job, id) == nil })
	})
}

// recallSome calls up to so many of the known owners who have left a task undone and pass a test, and returns how many.
func (r *retries) recallSome(id ident.Task, needed int, test func(ident.Enrollment) bool) int {
	f := r.fleet
	if needed == 0 {
		return 0
	}
	left := slices.DeleteFunc(slices.Collect(r.job.Pending(id)), func(e ident.Enrollment) bool {
		return f.presenceOf(e) == roster.Absent && r.job.lapsed() == 0 || !r.hasLeftUndone(e, id) || !test(e) ||
			slices.ContainsFunc(r.recalls[id], func(c *call) bool { return f.kernel.Owner(c.owner) == f.kernel.Owner(e) })
	})
	// If it can do without some of them, it is those who are away.
	slices.SortStableFunc(left, func(a, b ident.Enrollment) int { return int(f.presenceOf(b)) - int(f.presenceOf(a)) })
	left = left[:min(needed, len(left))]
	for _, e := range left {
		r.recall(id, e)
	}
	return len(left)
}

// hasLeftUndone reports whether an owner's vote on a task would count, and none of its machines is awaited for that.
func (r *retries) hasLeftUndone(e ident.Enrollment, id ident.Task) bool {
	return r.job.Awaits(e, id) && !r.fleet.anyMachine(e, func(m *machine) bool {
		h := m.find(r.job, id)
		return h != nil && h.stage != writtenOff
	})
}

// callBackReaders is for a task whose card nobody may take. It calls the machines that were kept from it, and may have forgotten it, since their owners have paid.
func (r *retries) callBackReaders(id ident.Task) {
	mayTakeUp := func(m *machine) bool {
		h := m.find(r.job, id)
		return h != nil && h.stage == writtenOff && h.mayBeForgotten() && m.keptAt != r.job
	}
	for e := range r.job.Pending(id) {
		if r.fleet.isThere(e) && r.fleet.anyMachine(e, mayTakeUp) {
			r.board.place(&call{job: r.job, task: id, owner: e, deck: kernel.Again, onlyReminds: true, until: r.fleet.now + slack})
		}
	}
}

// hasPlaceFor reports whether a task lacks a vote that nobody works on, and that an owner has paid for.
func (r *retries) hasPlaceFor(e ident.Enrollment, id ident.Task) bool {
	s := r.job.Standing(id)
	return r.hasLeftUndone(e, id) && r.unmanned(id, &s)+len(r.recalls[id]) > 0
}

// hasRunOutOfOwners reports whether a task has gone wrong, and no known owner may take it though some have room and it waits for no other's.
func (r *retries) hasRunOutOfOwners(id ident.Task) bool {
	s := r.tasks.state(id)
	return s.troubled && s.awaited == 0 && !r.job.awaitsRoom(id) && len(r.recalls[id]) == 0 && !r.combiner.canSplit(id) && !r.anyCouldTake(r.job.pool().known, id) &&
		slices.ContainsFunc(r.job.pool().reachable, r.hasRoom)
}

// admit lets a few tasks at a time go through their readers, so that a broken function shows before it has burnt the budget.
func (r *retries) admit(id ident.Task) bool {
	if s := r.tasks.state(id); r.retrying[id] || r.hasPlace() {
		r.retrying[id] = true
	} else if !s.queued {
		s.queued, r.waiting = true, append(r.waiting, id)
	}
	return r.retrying[id]
}

func (r *retries) hasPlace() bool {
	return len(r.retrying) < firstRetries+r.sound() || r.job.note.Tolerated
}

// reviewWaiting lets in those that wait, and looks again at the tasks whose recalls have run out, or that may have more readers.
func (r *retries) reviewWaiting() {
	if most := r.mostReaders(); most > r.parkedAt {
		for _, id := range slices.Sorted(maps.Keys(r.parked)) {
			r.review(id)
		}
	}
	r.parkedAt = r.mostReaders()
	for ; len(r.waiting) > 0 && r.hasPlace(); r.waiting = r.waiting[1:] {
		r.tasks.state(r.waiting[0]).queued = false
		r.review(r.waiting[0])
	}
	for _, id := range slices.Sorted(maps.Keys(r.recalls)) {
		if slices.ContainsFunc(r.recalls[id], func(c *call) bool { return !c.stands(r.fleet.now) }) {
			r.review(id)
		}
	}
}

// recallsAny reports whether any owner that is asked to try again passes a test.
func (r *retries) recallsAny(test func(ident.Enrollment) bool) bool {
	for _, calls := range r.recalls {
		if slices.ContainsFunc(calls, func(c *call) bool { return test(c.owner) }) {
			return true
		}
	}
	return false
}

func (r *retries) park(id ident.Task) {
	r.noteWanted(id, 0)
	delete(r.retrying, id)
	r.parked[id] = true
}

// settle forgets a task that needs no more work.
func (r *retries) settle(id ident.Task, verdict kernel.Verdict) {
	delete(r.retrying, id)
	delete(r.parked, id)
	delete(r.tasks.laterVotes, id)
	delete(r.tasks.troubled, id)
	delete(r.job.large, id)
	if verdict == kernel.Retired && id.IsCombine() {
		r.combiner.regroup(id)
	}
}
