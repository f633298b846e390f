package policy

import (
	"cmp"
	"slices"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// A budget is how a job's needs compare with what its owners may still read. It sets the limit.
type budget struct {
	setting
	// owed is the reads that the cards of retries and combines will take.
	owed int64
	// recalled is the reads that it would take to do without the owners who are asked to take a task up again.
	// wanted is the reads of the further cards that tasks are yet to get.
	recalled, wanted int64
	// So many reachable owners have room, and this is their room in all. spare is the part beyond what guarantees the finish.
	readers, room, spare int64
	// roomAt is how many reads the job had when those were worked out.
	roomAt uint64
	// hopeless jobs could not finish even if every known owner came, so reading more would be exposure for nothing.
	hopeless bool
	// unproven jobs wait for more owners to show the memory. So many have, the last of them at provenAt.
	unproven bool
	proven   int
	provenAt Moment
	// lacking is set while the known owners are not sure to finish the job under its limit, which has been so since lackingSince.
	lacking      bool
	lackingSince Moment
	// It is next weighed at countAt or, if hopeless, after this count of the owners.
	countAt   Moment
	weighedIn int
	// fit is by a sample, for the job's memory and holdersSuffice as they were. The next is taken at sampleAt.
	fit            int64
	sampledFor     uint64
	sampledHolders bool
	sampleAt       Moment
	// forLarge is the limit that was found for groups which outgrow most machines. It stands while any such is left.
	forLarge uint32
	// The limit, or the room that is kept back under it, last changed at limitAt.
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

// needs returns the reads that the rest of a job takes if every card goes to a new reader who answers.
func (b *budget) needs() int64 {
	return b.certain() + b.owed + int64(b.job.combineReads())*int64(b.job.Uncovered())
}

// mostNeeds is what it takes if also none of the owners who are recalled comes back.
func (b *budget) mostNeeds() int64 { return b.needs() + b.recalled + b.wanted }

// certain is the part of those that no owner can have paid for already.
func (b *budget) certain() int64 {
	return int64(b.job.FreshLeft() + b.job.combineReads()*b.job.unfinishedGroups())
}

// isShort reports whether the reachable owners are not sure to finish the job without those who are recalled, if it took so many more reads.
func (b *budget) isShort(more int) bool {
	room := b.room - (int64(b.job.Counts().Reads) - int64(b.roomAt))
	if !b.job.note.Lean {
		room -= b.job.terms.KeptBack(b.job.Limit())
	}
	return room < b.mostNeeds()+int64(more)
}

// goLean ends a stalled job's wait for owners who are away, if the others have the bare room, and reports whether it has just done so.
// What is kept back is for the worst order of asking, and by now the job has little else left.
func (b *budget) goLean() bool {
	if b.job.note.Lean || b.recalled == 0 || b.room < b.mostNeeds() {
		return false
	}
	b.job.note.Lean, b.limitAt = true, b.fleet.now
	b.job.saveNote()
	return true
}

// spendLast finds a read for a copy of one of the job's last attempts, where that cannot raise its limit.
func (b *budget) spendLast(id ident.Task, holder ident.Enrollment) bool {
	isShort := b.isShort(b.job.FanIn(id))
	if isShort && b.mostNeeds() > 0 && b.surelyUsable(holder) < b.mostNeeds()+int64(b.job.FanIn(id)) || !b.anyCouldTake(b.job.pool().reachable, id) {
		return false
	}
	if isShort && !b.job.note.Lean {
		b.job.note.Lean = true
		b.job.saveNote()
	}
	return true
}

// surelyUsable is the room that all reachable owners but one can use in any order of asking. No more can go unused than the roomiest have left.
func (b *budget) surelyUsable(without ident.Enrollment) (room int64) {
	var rooms []uint32
	for _, e := range b.job.pool().reachable {
		if e != b.fleet.kernel.Owner(without) && b.job.Admits(e) && b.isUseful(e) {
			rooms = append(rooms, b.job.Room(e))
		}
	}
	slices.Sort(rooms)
	for _, own := range rooms[:max(0, len(rooms)+1-b.job.terms.ReadsPerGroup())] {
		room += int64(own)
	}
	return room
}

func (b *budget) headroomOf(owners []ident.Enrollment, counts func(ident.Enrollment) bool) job.Headroom {
	read := make([]uint32, 0, len(owners))
	for _, e := range owners {
		if counts(e) && b.job.Admits(e) {
			read = append(read, b.job.Exposure(e))
		}
	}
	return job.HeadroomOf(read)
}

// outlook goes by the directory, the accounts and the memory that machines lend. Scores, disks and sandboxes have no part in it,
// since another job can spoil those for a while.
func (b *budget) outlook() job.Outlook {
	j, f := b.job, b.fleet
	o := job.Outlook{
		Terms: j.terms, Limit: j.Limit(), Started: j.Counts().Grants > 0, Reads: b.needs(), Certain: b.certain(), Readers: j.leastReaders(),
		Known: b.headroomOf(j.pool().known, b.mayBeLargeEnough).With(j.lapsed()), Outage: j.hasOutage(),
	}
	o.Outage = o.Outage || o.Started && f.areMostUnheardOf(j.pool())
	o.Active = o.Known
	if len(j.pool().suspended) > 0 {
		o.Active = b.headroomOf(j.pool().known, func(e ident.Enrollment) bool { return !f.isSuspended(e) && b.mayBeLargeEnough(e) })
	}
	o.Proven = o.Active
	if !j.fitsAny() {
		o.Proven = b.headroomOf(j.pool().known, func(e ident.Enrollment) bool { return !f.isSuspended(e) && b.isLargeEnough(e) })
	}
	return o
}

// surelyFit is about how many reachable owners are known to have what the job needs. It goes by a sample, and is zero if that has too few.
func (b *budget) surelyFit() int64 {
	const enough, doubt = 64, 16
	j, there := b.job, b.job.unexcluded(b.job.pool().reachable)
	switch {
	case j.fitsAny() && (j.terms.Function.Data.IsZero() || there <= ownersPerSurvey):
		return int64(there)
	case there <= ownersPerSurvey:
		return 0
	case b.fleet.now < b.sampleAt && b.sampledFor == j.memoryMiB && b.sampledHolders == j.holdersSuffice:
		return b.fit
	}
	looked, found := 0, 0
	for e := range b.someReachable(max(ownersPerSurvey, there/8)) {
		looked++
		if b.isLargeEnough(e) && b.isUseful(e) {
			found++
		}
		if found == enough {
			break
		}
	}
	b.fit = 0
	if found == enough {
		b.fit = int64(there * (enough - doubt) / looked)
	}
	b.sampleAt, b.sampledFor, b.sampledHolders = b.fleet.now+slack*Moment(1+looked/ownersPerSurvey), j.memoryMiB, j.holdersSuffice
	return b.fit
}

// weigh holds the job's needs against the fleet.
func (b *budget) weigh(stalled, untakeable bool) {
	j, f, limit := b.job, b.fleet, b.job.Limit()
	reads, certain := b.needs(), b.certain()
	// Where half of the owners would be twice enough a bound will do, which spares each job a pass over them.
	first, there := min(max(1, j.terms.FirstLimit()), j.terms.HighestLimit()), b.surelyFit()
	all, read := there*int64(first), int64(j.Counts().Reads)
	if spare := all/2 - read - j.terms.KeptBack(first) - reads; cmp.Or(limit, first) == first && spare > max(reads, 2*int64(j.terms.Groups)) && !stalled {
		b.setLimit(first)
		b.readers, b.room, b.spare, b.hopeless, b.lacking = there, all-read, spare, false, false
		b.roomAt, b.unproven = j.Counts().Reads, false
		return
	}
	// While its only jobs are hopeless a shard's clock all but stands still, so news of owners cannot wait for it.
	if b.hopeless && b.weighedIn == f.counts || !b.hopeless && f.now < b.countAt {
		return
	}
	b.weighedIn = f.counts
	b.countAt = f.now + f.passEvery()*Moment(1+f.jobs/8) // many jobs take turns
	outlook := b.outlook()
	if !b.lacking {
		b.lackingSince = f.now
	}
	if !b.unproven || outlook.Proven.Owners() > b.proven {
		b.provenAt = f.now
	}
	b.hopeless, b.lacking, b.proven = outlook.Hopeless(), outlook.Lacks(), outlook.Proven.Owners()
	b.unproven = !b.hopeless && outlook.Unproven()
	if b.hopeless {
		return
	}
	reachable, next := b.headroomOf(j.pool().reachable, b.isUseful), outlook.NextLimit()
	switch {
	case next > limit && limit > 0 && outlook.Known.Owners() < j.unexcluded(j.pool().known) && f.now-b.lackingSince < exchange.StillEvery:
		// Owners who seem too small are being called, and may have larger machines.
	case next > limit && limit > 0 && b.recalled+b.wanted > 0 && f.now-b.lackingSince < missedAfter:
		// Machines that die together are given up seconds apart. A rise for the first would give their owners room, on which the job would then count for the rest.
	case next > limit && j.note.Lean && outlook.Known.Under(limit) >= reads:
		// The job lacks only the room that it chose to use.
	case next > limit && limit == first && j.FreshLeft() == 0 && j.unfinishedGroups() < firstHold && !untakeable && !stalled && !j.starved && reachable.Under(limit) >= reads:
		// It lacks only the room that is kept back, and has so little left that it can wait and see before it gives up its margin.
	case j.note.Impatient && !b.lacking:
		limit = min(limit, max(next, j.terms.LimitFor(reachable, b.mostNeeds()), j.terms.Plan(reachable.Owners()).Limit, j.note.LeastLimit))
	default:
		limit = next
	}
	if len(j.large) == 0 {
		b.forLarge = 0
	}
	limit = max(limit, b.forLarge)
	b.room, b.readers, b.roomAt = reachable.Under(limit), int64(reachable.Below(limit)), j.Counts().Reads
	// What is not certain counts twice: a combine that has to be split may cost its first reader's reads again.
	// Cards that are on their way are spent already.
	b.spare = b.room - j.terms.KeptBack(limit) - (2*reads - certain) - b.wanted
	b.setLimit(limit)
}

// isInVain reports whether the job reads no more until other owners come.
func (b *budget) isInVain() bool {
	return b.hopeless || b.unproven && b.fleet.now-b.provenAt >= LostAfter
}

func (b *budget) setLimit(limit uint32) {
	j := b.job
	if limit == j.Limit() {
		return
	}
	b.countAt, b.limitAt = b.fleet.now, b.fleet.now
	if !j.isPartlyStored() && j.note.UploadLimit == 0 {
		*j.commands = j.commands.SetLimit(j.order.ID, limit)
		return
	}
	j.note.UploadLimit = limit
	j.saveNote()
	j.scaleLimit()
}
