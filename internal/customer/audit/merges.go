package audit

import (
	"slices"

	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/transcript"
)

func (r *replay) merge(event transcript.Event) error {
	if len(event.List) == 0 {
		return violation(Procedure, "a merge names no enrollment")
	}
	var owner reader
	for i, e := range event.List {
		part := r.owners.root(r.owners.readerOf(ident.Enrollment(e)))
		delete(r.newOverruns, part)
		if i == 0 {
			owner = part
		}
		owner = r.owners.join(owner, part, r.shares, r.wasGiven)
	}
	r.counts.Merges++
	r.tickets.Refill(r.tickets.Tickets())
	r.listed.Refill(r.listed.Tickets())
	r.step.merged, r.step.owner, r.merges = true, owner, append(r.merges, event.List)
	r.awaitsRuling = r.isSlice()
	r.expectOverrun(owner)
	record := &r.owners.list[owner]
	record.lacksTag = false // The record says that anew, even if nobody was joined.

	if len(record.forbidden) > 0 { // A running job's record may end before it says that too.
		record.forbidden = r.givenInThisRun(owner)
	}
	r.step.forbidden = !r.admits(owner) && len(r.givenInThisRun(owner)) > 0
	return nil
}

// expectOverrun demands an entry for an owner who is over the cap, and holds the job unless the customer knows already.
// Only a ruling holds a slice.
func (r *replay) expectOverrun(owner reader) {
	record := &r.owners.list[owner]
	if exposure := len(record.groups); exposure > int(r.terms.Cap) {
		r.step.overruns = append(r.step.overruns, job.Exposure{Owner: record.lowest, Groups: uint32(exposure)})
		if record.acknowledged != exposure && !r.isSlice() {
			r.newOverruns[owner] = true
		}
	}
}

// shares reports whether an owner has read a group of the owner that it is being merged with.
// Only over such a group can either have checked the other, so its tasks are marked for review.
func (r *replay) shares(owner reader, group uint32) bool {
	t := &r.groups[group]
	if !r.knows(owner, t) {
		return false
	}
	r.touch(t)
	if t.combine != 0 {
		r.touch(r.task(t.combine))
	}
	return true
}

func (r *replay) overrun(event transcript.Event) error {
	if due := r.step.overruns; len(due) == 0 || due[0].Owner != event.Enrollment || due[0].Groups != event.Number {
		return violation(Cap, "the record says that owner %d has read %d groups, and the recount differs", event.Enrollment, event.Number)
	}
	r.step.overruns = r.step.overruns[1:]
	return nil
}

// dependent reports whether the owner counts twice on a task, or counts on a combine over a group that it has read.
func (r *replay) dependent(owner reader, t *task) bool {
	_, n := r.standing(owner, t)
	return n > 1 || t.id.IsCombine() && r.onOtherSide(owner, t)
}

// prompted reports whether an attempt at a group could repeat a result that a combine has shown to its owner.
func (r *replay) prompted(a attempt, t *task) bool {
	owner := r.owners.root(a.reader)
	return r.version > decksVersion && !t.id.IsCombine() && (a.stage != reported || a.recheck) && (r.has(owner, t, glimpsed) || r.onOtherSide(owner, t))
}

func (r *replay) discount(event transcript.Event, t *task) error {
	who := r.owners.readerOf(event.Enrollment)
	at := slices.IndexFunc(t.attempts, func(a attempt) bool { return a.reader == who && a.counts() })
	if at < 0 || !r.dependent(r.owners.root(who), t) && !r.prompted(t.attempts[at], t) {
		return violation(Procedure, "the work of enrollment %d on %v was discounted without cause", event.Enrollment, t)
	}
	t.attempts[at].stage = discounted
	return nil
}

func (r *replay) dispute(_ transcript.Event, t *task) error {
	if !t.unconfirmed(r.quorum) {
		return violation(Procedure, "the result of %v was marked as disputed without cause", t)
	}
	t.outcome, t.doubted, r.newDispute = disputed, true, true
	return nil
}
