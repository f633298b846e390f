package kernel1

import (
	"slices"

	"capline/internal/base/sparse"
	"capline/internal/kernel/roster"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/transcript"
)

// applyMerge follows the shard's newest merge. What was read cannot be unread, so the owner's account becomes the union
// of its parts, and work on which they checked each other is judged again. An ended job only reports that.
func (j *Job) applyMerge() {
	j.applyMergeBy(&recount{merges: j.shard.roster.Merges()[j.merges:]})
	job.SortGroups(j.overruns)
}

// applyMergeBy leaves the groups of overruns in no order.
func (j *Job) applyMergeBy(r *recount) {
	merge := j.shard.roster.Merges()[j.merges]
	j.recordMerge(merge)
	members := j.shard.roster.Members(merge[0])
	if found := j.overlapOf(members, r); found.exposure > 0 {
		for _, e := range members {
			if int(e) < len(j.accounts) {
				j.counts.Reads -= uint64(j.accounts[e])
				j.accounts[e] = 0
			}
		}
		j.accounts[members[0]] = found.exposure
		j.counts.Reads += uint64(found.exposure)
		j.checkOverrun(members, found.groups)
		for _, id := range found.dependent {
			j.voidDependent(members[0], id)
		}
	}
	if j.ended != 0 {
		j.transcript.CloseRecord()
	}
}

func (j *Job) recordMerge(merge roster.Merge) {
	list := make([]uint32, len(merge))
	for i, e := range merge {
		list[i] = uint32(e)
	}
	j.record(transcript.Event{Kind: transcript.Merge, List: list})
	j.merges++
}

// An overlap is what some enrollments have read between them.
type overlap struct {
	exposure uint32
	// groups is in no order. It is left out when only one of them has an account, and is under the cap.
	groups []uint32
	// dependent lists the tasks with an attempt that would not be independent if they were one owner.
	dependent []ident.Task
}

// A recount has the groups of the owners whom some merges name, from one pass over the attempts.
type recount struct {
	merges []roster.Merge
	bags   *sparse.Bags[ident.Enrollment]
}

func (j *Job) gather(merges []roster.Merge) *sparse.Bags[ident.Enrollment] {
	bags := j.shard.roster.Bags(merges, j.terms().Groups)
	for _, page := range j.attempts.Pages() {
		for i := range page {
			if bag, id := bags.Of(page[i].enrollment()), page[i].task; bag != nil && id.IsCombine() {
				bag.Add(j.Inputs(id)...)
			} else if bag != nil {
				bag.Add(id.Index())
			}
		}
	}
	return bags
}

// overlapOf takes an owner's enrollments. Its work can depend on itself only at a group that it has read twice, or at the combine over it.
func (j *Job) overlapOf(members []ident.Enrollment, r *recount) (found overlap) {
	accounts := 0
	for _, e := range members {
		if int(e) < len(j.accounts) && j.accounts[e] > 0 {
			found.exposure = j.accounts[e]
			accounts++
		}
	}
	if accounts < 2 && found.exposure <= j.terms().Cap {
		return found
	}
	if r.bags == nil {
		r.bags = j.gather(r.merges)
	}
	read := r.bags.Join(members)
	var suspects []ident.Task
	for _, group := range read.TakeRepeats() {
		suspects = append(suspects, ident.GroupTask(group))
		if covering := j.peek(ident.GroupTask(group)).combine; covering != 0 {
			suspects = append(suspects, ident.CombineTask(covering-1))
		}
	}
	slices.Sort(suspects)
	drew := func(group uint32) bool { return j.acquaintance(members[0], ident.GroupTask(group)) == firstHand }
	for _, id := range slices.Compact(suspects) {
		votes := 0
		for _, a := range j.attemptsAt(id) {
			if a.live() && j.owner(a.enrollment()) == members[0] {
				votes++
			}
		}
		crossed := votes > 0 && id.IsCombine() && slices.ContainsFunc(j.Inputs(id), drew)
		if (votes > 1 || crossed) && j.peek(id).verdict != Retired {
			found.dependent = append(found.dependent, id)
		}
	}
	found.groups, found.exposure = read.Distinct(), uint32(len(read.Distinct()))
	return found
}

// checkOverrun replaces the overruns of the owner's parts. It is a finding unless one of them was acknowledged with as many groups.
func (j *Job) checkOverrun(members []ident.Enrollment, groups []uint32) {
	overrun := job.Overrun{Owner: members[0], Enrollments: members, Groups: groups}
	if !j.overCap(overrun.Owner) {
		return
	}
	j.overruns = slices.DeleteFunc(j.overruns, func(earlier job.Overrun) bool {
		part := j.owner(earlier.Owner) == overrun.Owner
		if part && earlier.Acknowledged && len(earlier.Groups) == len(groups) {
			overrun.Acknowledged = true
		}
		return part
	})
	if j.overruns = append(j.overruns, overrun); !overrun.Acknowledged {
		j.findings++
	}
	j.recordAttempt(transcript.Overrun, overrun.Owner, 0, uint32(len(groups)))
}

// voidDependent leaves the owner its best attempt at a task, the oldest of equals, or none at a combine over groups that it has read.
// A result that then lacks votes keeps its bytes, and needs work again.
func (j *Job) voidDependent(owner ident.Enrollment, id ident.Task) {
	t := j.peek(id)
	worth := func(state uint8) uint8 {
		if t.verdict.HasResult() && state == t.decided {
			return 2
		}
		return min(state, 1)
	}
	var theirs []int
	best := -1
	for at, a := range j.attemptsAt(id) {
		if a.live() && j.owner(a.enrollment()) == owner {
			if theirs = append(theirs, at); best < 0 || worth(a.state()) >= worth(j.attempts.Peek(best).state()) {
				best = at
			}
		}
	}
	crossed := id.IsCombine() && slices.ContainsFunc(j.Inputs(id), func(group uint32) bool {
		return j.acquaintance(owner, ident.GroupTask(group)) == firstHand
	})
	for _, at := range slices.Backward(theirs) {
		if at != best || crossed {
			j.setState(at, void)
			j.recordAttempt(transcript.Void, j.attempts.Peek(at).enrollment(), id, 0)
		}
	}
	if t.verdict == Accepted && j.votesLacking(id, Answer(t.decided)) > 0 {
		j.setVerdict(id, Rechecking)
		j.doubted = append(j.doubted, id)
	}
}
