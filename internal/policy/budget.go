package policy

import (
	"sort"

	"capline/internal/proto/ident"
)

// A job has one read for each kind of copy to each groupsPerCopy of its groups.
const groupsPerCopy = 100

// A budget is how a job's needs compare with what its owners may still read. It sets the limit.
type budget struct {
	setting
	// owed is the reads that the cards of retries and combines will take.
	owed int64
	// So many reachable owners have room, and this is their room in all. spare is the part beyond what guarantees the finish.
	readers, room, spare int64
	// These are the reads that copies have taken, of attempts that were overdue and far overdue. A copy of the second kind
	// that decides its task is repaid twice, so that budget grows while machines really keep their tasks for good.
	// It starts with what one machine may hold on top, or a few copies that were kept too would use up a small job's.
	overdueCopies, farCopies int
	// hopeless jobs could not finish even if every known owner came, so reading more would be exposure for nothing.
	hopeless bool
	// It is next weighed at countAt or, if hopeless, after this count of the owners.
	countAt   Moment
	weighedIn int
	// The limit last changed at limitAt.
	limitAt Moment
}

func (b *budget) usualRoom() int64 { return b.room / max(1, b.readers) }

// spend takes another reader of a task out of the spare budget, if it is there.
func (b *budget) spend(id ident.Task) bool {
	reads := int64(b.job.FanIn(id))
	if reads > b.spare {
		return false
	}
	b.spare -= reads
	return true
}

// copyAgainst takes a copy of a task out of the spare budget, and out of one of the two for copies. Those are small,
// so that when the servers make everyone late they are soon spent.
func (b *budget) copyAgainst(used *int, id ident.Task) bool {
	if *used > int(b.job.terms.Groups)/groupsPerCopy || !b.spend(id) {
		return false
	}
	*used += b.job.FanIn(id)
	return true
}

// needs returns the reads that the rest of a job takes if every card goes to a new reader who answers.
func (b *budget) needs() int64 {
	return b.certain() + b.owed + int64(b.job.combineReads())*int64(b.job.Uncovered())
}

// certain is the part of those that no owner can have paid for already.
func (b *budget) certain() int64 {
	return int64(b.job.FreshLeft() + b.job.combineReads()*b.job.unfinishedGroups())
}

// A headroom is how much each of some owners has read.
type headroom []uint32

func (b *budget) headroomOf(owners []ident.Enrollment, counts func(ident.Enrollment) bool) headroom {
	h := make(headroom, 0, len(owners))
	for _, e := range owners {
		if counts(e) {
			h = append(h, b.job.Exposure(e))
		}
	}
	return h
}

func anyone(ident.Enrollment) bool { return true }

// under returns how many more groups the owners could read under a limit, and how many of them could read any.
func (h headroom) under(limit uint32) (room, owners int64) {
	for _, read := range h {
		if read < limit {
			room, owners = room+int64(limit-read), owners+1
		}
	}
	return room, owners
}

// keptBack is the room that may go unused, because every group needs different readers. See job.Terms.EnoughOwners.
func (b *budget) keptBack(limit uint32) int64 {
	if limit >= b.job.terms.Groups {
		return 0
	}
	return int64(b.job.terms.ReadsPerGroup()-1) * int64(limit)
}

// limitFor is the lowest limit, from half the cap up, under which the owners can make so many reads with some to spare.
func (b *budget) limitFor(h headroom, reads int64) uint32 {
	terms := b.job.terms
	lowest := max(1, terms.FirstLimit())
	return lowest + uint32(sort.Search(int(terms.HighestLimit()-lowest), func(i int) bool {
		room, _ := h.under(lowest + uint32(i))
		return room-b.keptBack(lowest+uint32(i)) >= reads+terms.Slack()
	}))
}

// weigh holds the job's needs against the fleet.
func (b *budget) weigh(stalled bool) {
	j, f, limit := b.job, b.fleet, b.job.Limit()
	reads, certain := b.needs(), b.certain()
	// Where half of the owners would be twice enough a bound will do, which spares each job a pass over them.
	all, read := int64(len(f.reachable))*int64(limit), int64(j.Counts().Reads)
	if spare := all/2 - read - b.keptBack(limit) - reads; limit == j.terms.FirstLimit() && spare > reads && !stalled {
		b.readers, b.room, b.spare, b.hopeless = int64(len(f.reachable)), all-read, spare, false
		return
	}
	// While its only jobs are hopeless a shard's clock all but stands still, so news of owners cannot wait for it.
	if b.hopeless && b.weighedIn == f.counts || !b.hopeless && f.now < b.countAt {
		return
	}
	b.weighedIn = f.counts
	b.countAt = f.now + f.passEvery()
	if b.hopeless = b.isHopeless(certain); b.hopeless {
		return
	}
	// The limit follows the owners who are known, and not those who are connected, so that no outage moves it.
	known, reachable := b.headroomOf(f.known, b.isUseful), b.headroomOf(f.reachable, b.isUseful)
	room, _ := known.under(limit)
	wanted := max(b.limitFor(known, reads), j.terms.Plan(len(known)).Limit)
	switch {
	case limit == 0 || room-b.keptBack(limit) < reads:
		limit = max(limit, wanted)
	case j.note.Impatient:
		limit = min(limit, max(b.limitFor(reachable, reads), j.terms.Plan(len(reachable)).Limit, j.note.LeastLimit))
	default:
		limit = min(limit, wanted)
	}
	b.room, b.readers = reachable.under(limit)
	// What is not certain counts twice: a combine that has to be split may cost its first reader's reads again.
	b.spare = b.room - b.keptBack(limit) - (2*reads - certain)
	b.setLimit(limit)
}

func (b *budget) setLimit(limit uint32) {
	if limit != b.job.Limit() {
		*b.job.commands, b.countAt, b.limitAt = b.job.commands.SetLimit(b.job.order.ID, limit), b.fleet.now, b.fleet.now
	}
}

// isHopeless asks for enough owners in any order of asking before a job starts, and afterwards only for enough room.
func (b *budget) isHopeless(certain int64) bool {
	terms, started := b.job.terms, b.job.Counts().Grants > 0
	highest := terms.HighestLimit()
	room, _ := b.headroomOf(b.fleet.known, anyone).under(highest)
	switch {
	case highest >= terms.Groups:
		return !started && len(b.fleet.known) < terms.ReadsPerGroup()
	case started:
		return room < certain
	}
	return room-b.keptBack(highest) < certain
}
