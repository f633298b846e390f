package policy

import (
	"slices"

	"capline/internal/proto/ident"
)

// A tooLarge is a task that machines have given back for its size.
type tooLarge struct {
	// lent has what each of those owners lends, the most first.
	lent []lender
	// bar is the memory that a further reader must have more than, or zero.
	bar uint32
}

type lender struct {
	owner     ident.Enrollment
	memoryMiB uint32
}

// isAbove reports whether a machine has more memory than a task is known to outgrow, or has not said.
func (j *liveJob) isAbove(m *machine, id ident.Task) bool {
	large := j.large[id]
	return large == nil || m.memoryMiB == 0 || m.memoryMiB > large.bar
}

// noteNoRoom sets a task's bar by the word of as many owners as it takes to accept a failure, and at the least that any of them lends.
// So no machine's claim keeps another from the task: so many owners in league could have forged its result already.
func (s setting) noteNoRoom(id ident.Task, m *machine) {
	j, owner := s.job, s.fleet.kernel.Owner(m.enrollment)
	if j.large[id] == nil {
		j.large[id] = new(tooLarge)
	}
	large := j.large[id]
	large.lent = slices.DeleteFunc(large.lent, func(l lender) bool { return s.fleet.kernel.Owner(l.owner) == owner })
	large.lent = append(large.lent, lender{owner, m.memoryMiB})
	slices.SortFunc(large.lent, func(a, b lender) int { return int(b.memoryMiB) - int(a.memoryMiB) })
	if len(large.lent) > j.terms.Quorum() {
		large.bar = large.lent[j.terms.Quorum()].memoryMiB
	}
}

// reviewBar drops a bar that no reachable owner is above, so that the task has its other tries.
func (s setting) reviewBar(id ident.Task) {
	if large := s.job.large[id]; large != nil && large.bar > 0 && !s.anyCouldTake(s.job.pool().reachable, id) {
		large.bar = 0
	}
}
