package kernel

import (
	"capline/internal/proto/ident"
	"capline/internal/proto/transcript"
)

// draw deals a fresh card to an enrollment, uniformly among those that its owner may take.
// Drawing, checking the limit and charging are this one step, so nothing can come between them.
func (j *Job) draw(e ident.Enrollment, search bool) (ident.Task, bool) {
	owner := j.owner(e)
	if j.Cards() == 0 || j.shutOut(owner) || j.Room(owner) == 0 {
		return 0, false
	}
	mayTake := func(id ident.Task) bool {
		_, may := j.price(owner, id)
		return may
	}
	id, ok := j.fresh.Draw(mayTake)
	if !ok && search {
		if id, ok = j.fresh.Search(mayTake); ok {
			j.record(transcript.Event{Kind: transcript.Open, Number: transcript.SearchVersion})
		}
	}
	if ok {
		j.charge(e, id, Fresh)
		j.task(id).fresh--
		j.tickets.Enter(e)
		j.fillWindow()
	}
	return id, ok
}

// charge makes an enrollment a reader of a task. It is the only way in which an entry lets an owner read more.
func (j *Job) charge(e ident.Enrollment, id ident.Task, from Deck) {
	owner := j.owner(e)
	charge, may := j.price(owner, id)
	j.accounts.Add(owner, charge)
	invariant[struct{ chargeIsAllowedAndWithinCap bool }](may && j.accounts.Get(owner) <= j.terms().Cap && j.peek(id).readers < MaxReaders)
	j.counts.Reads += uint64(charge)
	j.counts.Grants++
	j.task(id).readers++
	j.addAttempt(id, e, pending)
	j.recordAttempt(transcript.Draw, e, id, uint32(from))
}

// price is the rule of the draw: whether an owner may become a new reader of a task, and for how many groups it is then charged.
//
// An owner reads a task once, and never reads both a group and a combine over it. Groups that it read in an earlier run
// are free, but it needs the room for them all the same. Otherwise a full owner would be dealt nothing but its old groups,
// and two owners who shared a group once would know that they will again.
func (j *Job) price(owner ident.Enrollment, id ident.Task) (charge uint32, may bool) {
	known := j.acquaintance(owner, id)
	if known >= fromSplitCombine {
		return 0, false
	}
	if !id.IsCombine() {
		if known == stranger {
			charge = 1
		}
		covering := j.peek(id).combine
		return charge, j.Room(owner) > 0 && (covering == 0 || j.acquaintance(owner, ident.CombineTask(covering-1)) == stranger)
	}
	j.warmInputs(id)
	room := j.Room(owner)
	for _, group := range j.Inputs(id) {
		known := j.acquaintance(owner, ident.GroupTask(group))
		if known == fromSplitCombine {
			continue
		}
		if known == firstHand || room == 0 {
			return 0, false
		}
		if room--; known == stranger {
			charge++
		}
	}
	return charge, true
}

// handOver gives a task again to an owner who has paid for it and has yet to answer. It shows that owner nothing new,
// and gives it back its vote if it had failed.
func (j *Job) handOver(e ident.Enrollment, id ident.Task) bool {
	if !j.Awaits(e, id) {
		return false
	}
	at, _ := j.openAttempt(j.owner(e), id)
	j.setState(at, pending)
	j.recordAttempt(transcript.Handover, e, id, 0)
	return true
}

// Awaits reports whether the enrollment's owner has paid for a task that needs work, and has yet to answer.
func (j *Job) Awaits(e ident.Enrollment, id ident.Task) bool {
	owner := j.owner(e)
	if !j.needsWork(id) || j.shutOut(owner) {
		return false
	}
	_, found := j.openAttempt(owner, id)
	return found
}

// hears reports whether the enrollment's owner may hold a task's keys: it has paid, has its vote, and is not shut out.
// Until a slice has its ruling, any owner who has been in a merge may be shut out of another.
func (j *Job) hears(e ident.Enrollment, id ident.Task) bool {
	inDoubt := j.AwaitsRuling() && j.shard.Merged(e)
	return !inDoubt && j.Votes(e, id) && !j.shutOut(e)
}

// MayDraw reports whether the enrollment's owner could be dealt a card of a task, if there were one.
func (j *Job) MayDraw(e ident.Enrollment, id ident.Task) bool {
	owner := j.owner(e)
	if !j.needsWork(id) || j.shutOut(owner) {
		return false
	}
	_, may := j.price(owner, id)
	return may
}

// setLimit takes any limit that the terms allow, which is never more than the cap. A lower one takes nothing back.
func (j *Job) setLimit(limit uint32) {
	if j.ended == 0 && limit != j.limit && limit <= j.terms().HighestLimit() {
		j.limit = limit
		j.record(transcript.Event{Kind: transcript.Limit, Number: limit})
	}
}

// Limit is the most that an owner is dealt once the whole job is stored.
func (j *Job) Limit() uint32 { return j.limit }

// Room is how many more groups the enrollment's owner may be dealt now. While the job is being uploaded the cap
// is a share of what is stored, so that it holds also if the rest never comes. An owner who may read everything is never full.
func (j *Job) Room(e ident.Enrollment) uint32 {
	limit := j.limit
	if terms := j.terms(); j.counts.Stored < terms.Groups {
		limit = min(limit, terms.CapOfStored(j.counts.Stored))
	} else if limit >= terms.Groups {
		return limit
	}
	return limit - min(limit, j.Exposure(e))
}

// Exposure is how many distinct groups the enrollment's owner has been given keys to.
func (j *Job) Exposure(e ident.Enrollment) uint32 { return j.accounts.Get(j.owner(e)) }

// shutOut owners get no key, not even one that they had.
func (j *Job) shutOut(e ident.Enrollment) bool { return j.overCap(e) || !j.Admits(e) }

// overCap owners, whom only a merge can make, are so for good.
func (j *Job) overCap(owner ident.Enrollment) bool { return j.Exposure(owner) > j.terms().Cap }
