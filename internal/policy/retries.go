package policy

import (
	"slices"
	"time"

	"capline/internal/kernel"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

const (
	// extraReaders is how many owners beyond its quorum may read a task before it is parked.
	// Fewer would park sound tasks where a third of the fleet lies.
	extraReaders = 14
	// mostRetakes is how often the owners of one task are asked to try again, free.
	mostRetakes = 4
	// firstRetries is how many tasks are retried at once before any has a result. Each result allows one more.
	firstRetries = 32
	// leastFailed is how many tasks must be parked or faulty before the function is blamed.
	leastFailed = 8
)

// retries is a job's tasks that have gone wrong.
type retries struct {
	// retrying has the tasks that have been given further cards (true), or wait for their turn to be (false).
	retrying map[ident.Task]bool
	waiting  []ident.Task
	active   int
	// parked has the tasks that have used their readers, or have gone wrong for every owner who could try them.
	parked map[ident.Task]bool
	// votes has those after the first, on tasks that have no verdict yet.
	votes map[ident.Task][]vote
	// causes counts the attempts that went wrong.
	causes [exchange.FailureKinds]uint64
}

type vote struct {
	machine      ident.Machine
	workedMicros uint32
	answer       kernel.Answer
}

// calm reports whether nothing is on record that a task's acceptance would have to clear.
func (r *run) calm() bool { return len(r.retrying)+len(r.parked) == 0 }

// sound counts the groups that have a result for every document.
func (r *run) sound() int { return int(r.job.Counts().Accepted - r.job.Counts().Faulty) }

// failing reports whether most of the tasks that have come to an end have failed. The last readers of those were drawn by lot,
// so this is the fleet's word on the function, and not that of the machines that ask most.
func (r *run) failing() bool {
	failed := len(r.parked) + int(r.job.Counts().Faulty)
	return (failed >= leastFailed && failed > r.sound() || r.note.Failing != "") && !r.note.Tolerated
}

// takeVote keeps a vote until the task has a verdict, and then scores every machine that voted.
func (p *Policy) takeVote(r *run, closed *kernel.Closed, v vote) {
	s := r.state(closed.Task)
	switch {
	case closed.Answer == 0:
	case closed.Accepted:
		p.judge(r, s.first, closed.Answer)
		p.judge(r, v, closed.Answer)
		if len(r.votes) > 0 {
			for _, v := range r.votes[closed.Task] {
				p.judge(r, v, closed.Answer)
			}
			delete(r.votes, closed.Task)
		}
		if !closed.Task.IsCombine() {
			r.pool(closed.Task.Index())
		}
	case s.first.answer == 0:
		s.first = v
	default:
		r.votes[closed.Task] = append(r.votes[closed.Task], v)
		if closed.Answer != s.first.answer {
			s.troubled = true
			r.causes[exchange.Disagreed]++
		}
	}
}

func (p *Policy) judge(r *run, v vote, accepted kernel.Answer) {
	switch m := &p.machines[v.machine]; v.answer {
	case 0: // it was given to an earlier leader
	case accepted:
		p.credit(m)
		r.time(m, time.Duration(v.workedMicros)*time.Microsecond)
	default:
		p.fault(m)
	}
}

// takeFailure reports whether the machine's owner has been asked to try again, and so is still waited for.
// That is free, so it comes first when the job has no budget to spare, as when owners are few.
func (p *Policy) takeFailure(r *run, closed *kernel.Closed, m *machine, awaited bool) bool {
	id, s := closed.Task, r.state(closed.Task)
	s.troubled = true
	r.causes[closed.Failure]++
	p.fault(m)
	if !awaited || s.retakes >= mostRetakes || !r.job.Awaits(m.enrollment, id) || r.spend(id) {
		return false
	}
	s.retakes++
	p.invite(m.enrollment, invitation{run: r, deck: kernel.Again, task: id}, true)
	return true
}

// review gives a task as many cards as it lacks votes that nobody is working on. Every change to a task ends here.
func (p *Policy) review(r *run, id ident.Task) {
	s := r.job.Standing(id)
	if !s.Verdict.NeedsWork() {
		r.settle(id, s.Verdict)
		return
	}
	cards := max(0, s.Lacking-int(r.state(id).awaited)-s.Fresh)
	if cards > s.Extra && !r.leavesCombiners(id) {
		cards -= p.askAgain(r, id, cards)
	}
	if cards == 0 && s.Extra == 0 {
		return
	}
	if cards > 0 && s.Fresh > 0 {
		r.state(id).deferred = true
		return
	}
	deck := kernel.Retries
	if id.IsCombine() {
		deck = kernel.Combines
	}
	delete(r.parked, id)
	if allowed := max(0, r.mostReaders()-s.Readers-s.Fresh); cards > allowed {
		cards = 0
		r.park(id)
	}
	if cards > s.Extra && !r.mayRetry(id) {
		return
	}
	if cards != s.Extra || cards > 0 && deck != s.ExtraIn {
		p.commands = p.commands.SetReaders(r.id(), id, uint8(s.Readers+s.Fresh+cards), deck)
	}
}

// askAgain invites up to most of the owners who left a task undone, and are still about, to try again. It returns how many.
// Among a handful of owners they cannot be replaced: another reader of the group would leave too few to combine it.
func (p *Policy) askAgain(r *run, id ident.Task, most int) (asked int) {
	if r.state(id).retakes >= mostRetakes {
		return 0
	}
	about := func(m *machine) bool { return !m.gone && p.now < max(m.heardAt, m.restUntil)+silentAfter }
	for e := range r.job.Pending(id) {
		holds := func(m *machine) bool { return m.find(r, id) != nil }
		invited := slices.ContainsFunc(p.owner(e).invitations, func(inv invitation) bool { return inv.run == r && inv.deck == kernel.Again && inv.task == id })
		if asked < most && !invited && p.hasMachine(e, about) && !p.hasMachine(e, holds) {
			asked++
			p.awaitAgain(r, id, e)
		}
	}
	return asked
}

// awaitAgain asks an owner who is no longer waited for to take a task up again.
func (p *Policy) awaitAgain(r *run, id ident.Task, e ident.Enrollment) {
	r.state(id).awaited++
	r.awaited++
	p.invite(e, invitation{run: r, deck: kernel.Again, task: id}, true)
}

func (r *run) mostReaders() int {
	return min(kernel.MaxReaders, r.terms().Quorum()+extraReaders*int(1+r.note.Retries))
}

// mayRetry lets a few tasks at a time go through their readers, so that a broken function shows before it has burnt the budget.
func (r *run) mayRetry(id ident.Task) bool {
	active, known := r.retrying[id]
	switch {
	case active:
	case r.active < firstRetries+r.sound() || r.note.Tolerated:
		r.retrying[id], active = true, true
		r.active++
	case !known:
		r.retrying[id], r.waiting = false, append(r.waiting, id)
	}
	return active
}

func (p *Policy) admitRetries(r *run) {
	for len(r.waiting) > 0 && (r.active < firstRetries+r.sound() || r.note.Tolerated) {
		id := r.waiting[0]
		r.waiting = r.waiting[1:]
		if active, known := r.retrying[id]; known && !active {
			delete(r.retrying, id)
			p.review(r, id)
		}
	}
}

func (r *run) park(id ident.Task) {
	r.leaveRetrying(id)
	r.parked[id] = true
}

func (r *run) leaveRetrying(id ident.Task) {
	if r.retrying[id] {
		r.active--
	}
	delete(r.retrying, id)
}

// settle forgets a task that needs no more work.
func (r *run) settle(id ident.Task, verdict kernel.Verdict) {
	r.leaveRetrying(id)
	delete(r.parked, id)
	delete(r.votes, id)
	if verdict == kernel.Retired && id.IsCombine() {
		r.regroup(id)
	}
}
