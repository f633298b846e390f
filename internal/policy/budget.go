package policy

import (
	"slices"
	"sort"
	"time"

	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

const (
	// patienceMinutes is how long a job lacks reachable owners before its limit rises to what those need.
	patienceMinutes = 60
	// A job has one read for each kind of copy to each groupsPerCopy of its groups.
	groupsPerCopy = 100
)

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
	// spent counts the reachable owners who have no room. A job is deserted if the others have long taken nothing.
	spent     int64
	deserted  bool
	desertion desertion
	// It is next weighed at countAt or, if hopeless, after this count of the owners.
	countAt   Moment
	weighedIn int
	// The limit last changed at limitAt, and shortSince is when the minute began that the job has been stalled for.
	limitAt, shortSince Moment
}

// A desertion is how long a job has stood idle since its count of reads last grew. Tasks that spent owners may still take for nothing do not end it.
type desertion struct {
	reads     uint64
	idleFor   time.Duration
	checkedAt Moment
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

// needs returns the reads that the rest of a job takes if every card goes to a new reader who answers,
// and the part of those that no owner can have paid for already.
func (b *budget) needs() (reads, certain int64) {
	j, quorum := b.job, int64(b.job.terms.Quorum())
	certain, reads = int64(j.FreshLeft()), b.owed
	if j.terms.Combine {
		certain += quorum * int64(j.unfinishedGroups())
		reads += quorum * int64(j.Uncovered())
	}
	return reads + certain, certain
}

// A headroom is how much each of some owners has read.
type headroom []uint32

// headroomOf leaves out, unless all count, the owners whose machines are all unfit for the job or far from good standing.
func (b *budget) headroomOf(owners []ident.Enrollment, allCount bool) headroom {
	h := make(headroom, 0, len(owners))
	for _, e := range owners {
		if allCount || b.isUseful(e) {
			h = append(h, b.job.Exposure(e))
		}
	}
	return h
}

// headroomAtHand is that of the owners whom a stalled job can count on. Those who left it with room to spare are not among them.
func (b *budget) headroomAtHand() headroom {
	h := b.headroomOf(b.fleet.reachable, false)
	if b.deserted {
		h = slices.DeleteFunc(h, func(read uint32) bool { return read < b.job.Limit() })
	}
	return h
}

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
	reads, certain := b.needs()
	// Where half of the owners would be twice enough a bound will do, which spares each job a pass over them.
	all, read := int64(len(f.reachable))*int64(limit), int64(j.Counts().Reads)
	if spare := all/2 - read - b.keptBack(limit) - reads; limit == j.terms.FirstLimit() && spare > reads && !stalled {
		b.readers, b.spent, b.room, b.spare, b.hopeless = int64(len(f.reachable)), 0, all-read, spare, false
		return
	}
	// While its only jobs are hopeless a shard's clock all but stands still, so news of owners cannot wait for it.
	if b.hopeless && b.weighedIn == f.counts || !b.hopeless && f.now < b.countAt {
		return
	}
	b.weighedIn = f.counts
	b.countAt = f.now + surveyEvery + surveyEvery*time.Duration(len(f.known))/ownersPerSurvey
	if b.hopeless = b.isHopeless(certain); b.hopeless {
		return
	}
	// The limit follows the owners who are known, and not those who are connected, so that no outage moves it.
	known, reachable := b.headroomOf(f.known, false), b.headroomOf(f.reachable, false)
	room, _ := known.under(limit)
	wanted := max(b.limitFor(known, reads), j.terms.Plan(len(known)).Limit)
	switch {
	case limit == 0 || room-b.keptBack(limit) < reads:
		limit = max(limit, wanted)
	case j.note.Impatient:
		limit = min(limit, max(b.limitFor(reachable, reads), j.terms.Plan(len(reachable)).Limit))
	default:
		limit = min(limit, wanted)
	}
	limit = max(limit, j.note.LeastLimit)
	b.room, b.readers = reachable.under(limit)
	b.spent = int64(len(reachable)) - b.readers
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
	room, _ := b.headroomOf(b.fleet.known, true).under(highest)
	switch {
	case highest >= terms.Groups:
		return !started && len(b.fleet.known) < terms.ReadsPerGroup()
	case started:
		return room < certain
	}
	return room-b.keptBack(highest) < certain
}

// checkDeserted is told whether the job has work on offer and none out. An owner can be reachable and never work, and its room would keep
// the job waiting for ever. That most owners are spent tells this from a fleet that is busy, or from an overload.
func (b *budget) checkDeserted(idle bool) bool {
	d, reads := &b.desertion, b.job.Counts().Reads
	if reads != d.reads {
		d.reads, d.idleFor = reads, 0
	} else if idle {
		d.idleFor += b.fleet.now - d.checkedAt
	}
	d.checkedAt, b.deserted = b.fleet.now, idle && d.idleFor > LostAfter && b.spent > b.readers
	return b.deserted
}

// countShortage raises the limit after a long stall. Time in which most of the fleet is unreachable is an outage, and does not count.
// A task that costs no read does not start a deserted job's minute again.
func (b *budget) countShortage(stalled bool) {
	f, note := b.fleet, &b.job.note
	switch {
	case !stalled && b.desertion.idleFor <= LostAfter, 2*len(f.reachable) < len(f.known):
		b.shortSince = f.now
	case stalled && f.now-b.shortSince >= time.Minute:
		b.shortSince = f.now
		if note.ShortMinutes++; note.ShortMinutes >= patienceMinutes {
			b.stopWaiting()
		}
		b.job.saveNote()
	}
}

// stopWaiting raises the limit to what the reachable owners need.
func (b *budget) stopWaiting() {
	reads, _ := b.needs()
	b.job.note.Impatient, b.job.note.ShortMinutes = true, 0
	limit := max(b.job.Limit(), b.limitFor(b.headroomAtHand(), reads))
	if b.setLimit(limit); b.deserted {
		b.job.note.LeastLimit = limit
	}
}

func (b *budget) describeShortage() job.Shortage {
	s, among := job.Shortage{Hopeless: b.hopeless, Known: len(b.fleet.known), Limit: b.job.Limit()}, b.fleet.reachable
	owners := b.headroomAtHand()
	if b.hopeless {
		s.Limit, among, owners = b.job.terms.HighestLimit(), b.fleet.known, b.headroomOf(b.fleet.known, true)
	}
	s.Reads, _ = b.needs()
	s.Room, _ = owners.under(s.Limit)
	s.Unfit, s.KeptBack = len(among)-len(owners), b.keptBack(s.Limit)
	return s
}
