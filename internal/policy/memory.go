package policy

import (
	"cmp"
	"maps"
	"slices"

	"capline/internal/proto/ident"
)

// Where the owners who are large enough for a task are full, its bar costs the job a higher limit. That takes the word of so many
// owners, whom lots have drawn, or else of all who have room. A few in league must not be able to spend the merge margin.
const provenBy = 8

// A tooLarge is a task that machines have given back for its size.
type tooLarge struct {
	// lent has what each of those owners lends, the most first.
	lent []lender
	// bar is the memory that a further reader must have more than, or zero.
	bar uint32
	// awaitsRoom is set if it waits until owners who are above its bar have room.
	awaitsRoom bool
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
func (r *retries) noteNoRoom(id ident.Task, m *machine) {
	j, owner := r.job, r.fleet.kernel.Owner(m.enrollment)
	if j.large[id] == nil {
		j.large[id] = new(tooLarge)
	}
	large := j.large[id]
	r.largeChanged = true
	large.lent = slices.DeleteFunc(large.lent, func(l lender) bool { return r.fleet.kernel.Owner(l.owner) == owner })
	large.lent = append(large.lent, lender{owner, m.memoryMiB})
	slices.SortFunc(large.lent, func(a, b lender) int { return int(b.memoryMiB) - int(a.memoryMiB) })
	if len(large.lent) > j.terms.Quorum() {
		large.bar = large.lent[j.terms.Quorum()].memoryMiB
	}
}

// reviewBar is for a task that no reachable owner who is above its bar may take. It waits for room if enough of those who are full
// are large enough. Otherwise its bar is dropped, so that it has its other tries.
func (r *retries) reviewBar(id ident.Task) {
	large, reachable := r.job.large[id], r.job.pool().reachable
	if large == nil {
		return
	}
	awaited := large.awaitsRoom
	if large.awaitsRoom = false; r.anyCouldTake(reachable, id) {
		return
	}
	large.bar = 0
	if isProven := len(large.lent) >= provenBy || !r.anyCouldTake(reachable, id); !isProven || id.IsCombine() {
		return
	}
	large.bar = large.lent[min(provenBy, len(large.lent))-1].memoryMiB
	if large.awaitsRoom = len(r.largeEnough(id, reachable)) >= max(1, r.lackingReaders(id)); !large.awaitsRoom {
		large.bar = 0
	}
	r.largeChanged = r.largeChanged || large.awaitsRoom && !awaited
}

func (j *liveJob) awaitsRoom(id ident.Task) bool { return j.large[id] != nil && j.large[id].awaitsRoom }

// lackingReaders is how many of the votes that a task lacks nobody is working on.
func (r *retries) lackingReaders(id ident.Task) int {
	return r.job.Standing(id).Lacking - int(r.tasks.state(id).awaited)
}

// largeEnough lists those of some owners who are above a group's bar, and could take it now or under the highest limit.
func (r *retries) largeEnough(id ident.Task, among []ident.Enrollment) []ident.Enrollment {
	j, f := r.job, r.fleet
	votes := append([]vote{r.tasks.state(id).firstVote}, r.tasks.laterVotes[id]...)
	return slices.DeleteFunc(slices.Clone(among), func(e ident.Enrollment) bool {
		if r.hasRoom(e) {
			return !r.couldTake(e, id)
		}
		hasVoted := func(v vote) bool { return v.answer != 0 && f.kernel.Owner(f.at(v.machine).enrollment) == e }
		return !j.Admits(e) || j.Exposure(e) >= j.terms.HighestLimit() || j.Awaits(e, id) || slices.ContainsFunc(votes, hasVoted) ||
			!f.anyMachine(e, func(m *machine) bool { return m.willFit(j) && m.memoryMiB > j.large[id].bar })
	})
}

// limitForLarge is the limit under which some owners have room for all the groups that wait for it, if each goes to those who have read least.
// It is zero if there are none, or if not even the highest limit would do.
func (r *retries) limitForLarge(among []ident.Enrollment) (limit uint32) {
	j, further := r.job, map[ident.Enrollment]uint32{}
	read := func(e ident.Enrollment) uint32 { return j.Exposure(e) + further[e] }
	for _, id := range slices.Sorted(maps.Keys(j.large)) {
		if !j.awaitsRoom(id) {
			continue
		}
		owners, lacking := r.largeEnough(id, among), max(0, r.lackingReaders(id))
		slices.SortStableFunc(owners, func(a, b ident.Enrollment) int { return cmp.Compare(read(a), read(b)) })
		for _, e := range owners[:min(lacking, len(owners))] {
			further[e]++
			limit = max(limit, read(e))
		}
	}
	if limit > j.terms.HighestLimit() {
		return 0
	}
	return limit
}

// makeRoomForLarge raises the limit of a job that has nothing else to deal, if its known owners need that for its large groups.
// Any sooner, they would spend the room on other work. It reports whether it has, or has yet to find out.
func (s *stall) makeRoomForLarge() bool {
	j, f := s.job, s.fleet
	if len(j.large) == 0 || s.budget.hopeless || j.hasOutage() {
		return false
	} else if f.now < s.largeAt {
		return s.retries.largeChanged
	}
	s.largeAt = f.now + slack + min(f.passEvery()*Moment(len(j.large)), missedAfter) // Each takes a pass over the owners.
	limit := s.retries.limitForLarge(j.pool().known)
	if s.retries.largeChanged = limit > j.Limit(); s.retries.largeChanged {
		s.budget.forLarge = limit
		s.budget.setLimit(limit)
	}
	return s.retries.largeChanged
}
