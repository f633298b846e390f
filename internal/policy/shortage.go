package policy

import (
	"math"

	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// describe gives the numbers of a hold for owners.
func (s *stall) describe(data *dataWait) job.Shortage {
	j, outlook, there := s.job, s.budget.outlook(), s.headroom()
	short := job.Shortage{Hopeless: s.budget.hopeless, Known: j.unexcluded(j.pool().known), Limit: j.Limit(), Reads: s.budget.mostNeeds()}
	short.Reads += int64(j.awaited) // Those may be lost too, or have been under the last leader.
	owners, among := there, j.unexcluded(j.pool().reachable)
	least := s.leastNewcomers(there.Owners())
	switch {
	case short.Hopeless:
		if there = s.budget.headroomOf(j.pool().reachable, s.willFit); !outlook.Started {
			short.Known -= j.unexcluded(j.pool().suspended)
		}
		owners, among, short.Limit, least = outlook.Hope(), short.Known, j.terms.HighestLimit(), s.leastNewcomers(there.Owners())
	case s.budget.unproven:
		there = s.budget.headroomOf(j.pool().reachable, func(e ident.Enrollment) bool { return s.willFit(e) && s.isLargeEnough(e) })
		owners, least = there, s.leastNewcomers(there.Owners())
	case data.lasts:
		there = s.budget.headroomOf(j.pool().reachable, s.willFit)
		owners, least = there, max(1, data.enough-data.able)
	default:
		s.countLeft(&short)
	}
	short.Unfit = among - owners.Owners() - short.Fetching - short.Busy
	short.Room, short.KeptBack = owners.Under(short.Limit), j.terms.KeptBack(short.Limit)
	short.Missing = outlook.Missing(there, short.Reads, least)
	if !short.Hopeless && !s.budget.unproven && !data.lasts && s.budget.recalled == 0 { // One newcomer for each read will do, whatever is kept back.
		short.Missing = int(max(1, min(int64(short.Missing), short.Reads)))
	}
	short.Lost = s.lost()
	if short.Lost > 0 {
		// The last tasks lack different readers rather than room, and lose those at the same rate.
		mean := outlook.Missing(there, s.withLoss(short.Reads, short.Lost), int(s.withLoss(int64(short.Missing), short.Lost)))
		// How many of them are lost varies as a count of chance events does, so it allows for three standard deviations.
		short.MissingAtThatRate = mean + int(3*math.Sqrt(float64(mean-short.Missing)))
	}
	short.Liftable = short.Limit < j.terms.HighestLimit() && !s.isPastHelp()
	return short
}

// wasted counts the reads that the job has made beyond those of a clean run that had come as far.
func (s *stall) wasted() int64 {
	j := s.job
	clean := int64(j.terms.ReadsPerGroup()) * int64(j.terms.Groups-j.Counts().Skipped)
	return max(0, s.ownReads()+s.budget.needs()+s.budget.wanted-clean)
}

// lost adds to those the attempts whose owners have yet to come back, and the room that owners had left when they went away.
func (s *stall) lost() int64 {
	hasLeft := func(e ident.Enrollment) bool { return s.hasDrawn(e) && !s.fleet.isThere(e) }
	return s.wasted() + s.budget.recalled + s.budget.headroomOf(s.job.pool().known, hasLeft).Under(s.job.Limit())
}

// withLoss is how much it takes to put so much to use, if the job goes on losing as it has. The rate is taken as if the job's
// slack had been read to good use too, or a loss at the very start would set it.
func (s *stall) withLoss(needed, lost int64) int64 {
	useful := max(0, s.ownReads()-s.wasted()-s.budget.recalled) + max(1, s.job.terms.Slack())
	return needed + int64(math.Ceil(float64(needed)*float64(lost)/float64(useful)))
}

// ownReads leaves out those of earlier runs.
func (s *stall) ownReads() int64 {
	reads := int64(s.job.Counts().Reads)
	if rerun := s.job.order.Rerun; rerun != nil {
		reads -= int64(rerun.Readers)
	}
	return reads
}

// countLeft says why the owners who could help do not.
func (s *stall) countLeft(short *job.Shortage) {
	for _, e := range s.job.pool().reachable {
		switch {
		case !s.willFit(e) || !s.couldHelp(e):
		case s.isFetching(e):
			short.Fetching++
		case s.isBusy(e):
			short.Busy++
		case s.fleet.isUnheard(e):
			short.Unheard++
		}
	}
}

// leastNewcomers is how many it takes beside so many owners, whatever their room, for every task to have different readers.
func (s *stall) leastNewcomers(there int) int {
	j, effort := s.job, mostEffort
	least := max(1, j.leastReaders()-there)
	weigh := func(id ident.Task) {
		standing := j.Standing(id)
		lacking := standing.Extra + standing.Fresh + len(s.retries.recalls[id])
		if !id.IsCombine() {
			lacking += j.combineReads()
		}
		for _, e := range s.job.pool().reachable {
			effort--
			if lacking <= least || effort < 0 {
				break
			}
			if s.couldTake(e, id) && s.isCountedOn(e) {
				lacking--
			}
		}
		least = max(least, lacking)
	}
	for id := range s.lots.byTask {
		weigh(id)
	}
	for id := range s.retries.recalls {
		weigh(id)
	}
	return least
}

// parkedLack is how many more owners it takes to give the parked tasks new readers. It is zero if a resume could find one of them any.
func (r *retries) parkedLack() (lack int) {
	j, effort := r.job, mostEffort
	mayGetRoom := func(e ident.Enrollment) bool {
		return !r.hasRoom(e) && j.Admits(e) && j.Limit() < j.terms.HighestLimit()
	}
	for id := range r.parked {
		standing := j.Standing(id)
		lack = max(lack, standing.Lacking)
		if standing.Extra > 0 { // It has cards already, and nobody takes them.
			continue
		}
		for _, e := range r.job.pool().reachable {
			effort--
			if effort < 0 || r.couldTake(e, id) || mayGetRoom(e) {
				return 0
			}
		}
	}
	return lack
}
