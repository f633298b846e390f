package policy

import (
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// describe gives the numbers of a hold for owners.
func (s *stall) describe() job.Shortage {
	j, f, outlook, there := s.job, s.fleet, s.budget.outlook(), s.headroom()
	short := job.Shortage{Hopeless: s.budget.hopeless, Known: len(f.known), Limit: j.Limit(), Reads: s.budget.mostNeeds()}
	owners, among := there, len(f.reachable)
	if short.Hopeless {
		there = s.budget.headroomOf(f.reachable, s.willFit)
		if !outlook.Started {
			short.Known -= len(f.suspended)
		}
		owners, among, short.Limit = outlook.Hope(), short.Known, j.terms.HighestLimit()
	}
	short.Unfit, short.Room, short.KeptBack = among-owners.Owners(), owners.Under(short.Limit), j.terms.KeptBack(short.Limit)
	short.Missing = outlook.Missing(there, short.Reads, s.leastNewcomers(there.Owners()))
	if !short.Hopeless && s.budget.recalled == 0 { // One newcomer for each read will do, whatever is kept back.
		short.Missing = int(max(1, min(int64(short.Missing), short.Reads)))
	}
	short.Liftable = short.Limit < j.terms.HighestLimit() && !s.isPastHelp()
	return short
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
		for _, e := range s.fleet.reachable {
			if effort--; lacking <= least || effort < 0 {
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
