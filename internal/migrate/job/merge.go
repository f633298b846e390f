package job

import (
	"slices"

	"capline/internal/base/sparse"
	"capline/internal/migrate/roster"
	"capline/internal/proto/ident"
	"capline/internal/proto/transcript"
)

// ApplyMerge follows the roster's newest merge. What was read cannot be unread, so the owner's count becomes
// the union of its parts, and work on which they vouched for each other is judged again. An ended job only reports that.
func (j *Job) ApplyMerge() {
	j.applyMergeBy(&recount{named: j.world.Roster.Merges()[j.merges]})
	j.sortOverruns()
}

func (j *Job) sortOverruns() {
	for _, o := range j.overruns {
		slices.Sort(o.Groups)
	}
}

// applyMergeBy leaves the groups of overruns in no order.
func (j *Job) applyMergeBy(r *recount) {
	merge := j.world.Roster.Merges()[j.merges]
	j.noteMerge(merge)
	members := j.world.Roster.Members(merge[0])
	j.joinAccounts(members, j.overlapOf(members, r))
	if j.Ended() {
		j.transcript.CloseRecord()
		return
	}
	j.rebuildOffers()
	j.survey()
}

func (j *Job) noteMerge(merge roster.Merge) {
	list := make([]uint32, len(merge))
	for i, e := range merge {
		list[i] = uint32(e)
	}
	j.note(transcript.Event{Kind: transcript.Merge, List: list})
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

// A recount has the groups of the owners of some enrollments, from one pass over the job.
type recount struct {
	named []ident.Enrollment
	bags  *sparse.Bags[ident.Enrollment]
}

func (j *Job) gather(named []ident.Enrollment) *sparse.Bags[ident.Enrollment] {
	bags := &sparse.Bags[ident.Enrollment]{Limit: j.terms().Groups}
	for _, e := range named {
		if bags.Of(e) == nil {
			bags.Join(j.world.Roster.Members(e))
		}
	}
	add := func(group int, t *task) {
		for _, a := range j.peekAttempts(t) {
			if bag := bags.Of(a.enrollment()); bag != nil {
				bag.Add(uint32(group))
			}
		}
	}
	for first, page := range j.groupTasks.Pages() {
		for i := range page {
			if add(first+i, &page[i]); page[i].combine != 0 {
				add(first+i, j.peek(ident.CombineTask(page[i].combine-1)))
			}
		}
	}
	return bags
}

// overlapOf takes an owner's enrollments. Its work can depend on itself only at a group that it has read twice, or at the combine over it.
func (j *Job) overlapOf(members []ident.Enrollment, r *recount) overlap {
	var found overlap
	accounts := 0
	for _, e := range members {
		if reads := j.account(e).reads(); reads > 0 {
			found.exposure = reads
			accounts++
		}
	}
	if accounts < 2 && found.exposure <= j.terms().Cap {
		return found
	}
	if r.bags == nil {
		r.bags = j.gather(r.named)
	}
	read := r.bags.Join(members)
	// readings counts the members' attempts at a task: all of them, and those that are not void.
	readings := func(id ident.Task) (all, live int) {
		for _, a := range j.peekAttempts(j.peek(id)) {
			if r.bags.Of(a.enrollment()) == read {
				if all++; a.stage() != void {
					live++
				}
			}
		}
		return all, live
	}
	groups := read.TakeRepeats()
	slices.Sort(groups)
	groups = slices.Compact(groups)
	var combines []uint32
	for _, group := range groups {
		if covering := j.peek(ident.GroupTask(group)).combine; covering != 0 {
			combines = append(combines, covering-1)
		}
	}
	slices.Sort(combines)
	for _, n := range slices.Compact(combines) {
		id := ident.CombineTask(n)
		if _, live := readings(id); live > 0 && j.peek(id).verdict != split && (live > 1 || slices.ContainsFunc(j.inputs(id), func(group uint32) bool {
			all, _ := readings(ident.GroupTask(group))
			return all > 0
		})) {
			found.dependent = append(found.dependent, id)
		}
	}
	for _, group := range groups {
		if _, live := readings(ident.GroupTask(group)); live > 1 {
			found.dependent = append(found.dependent, ident.GroupTask(group))
		}
	}
	found.groups, found.exposure = read.Distinct(), uint32(len(read.Distinct()))
	return found
}

func (j *Job) joinAccounts(members []ident.Enrollment, found overlap) {
	if found.exposure == 0 {
		return
	}
	owner, joined, readers := members[0], account(found.exposure), 0
	for _, e := range members {
		if a := j.account(e); a.reads() > 0 {
			joined |= a & accountFlags
			j.reads -= int64(a.reads())
			j.accounts[e] = 0
			readers++
		}
	}
	j.accounts[owner] = joined
	j.reads += int64(found.exposure)
	j.readers -= uint32(readers - 1)
	j.largestExposure = max(j.largestExposure, found.exposure)
	if found.exposure > j.terms().Cap {
		j.noteOverrun(Overrun{Owner: owner, Enrollments: members, Groups: found.groups})
	}
	for _, id := range found.dependent {
		j.voidDependent(owner, id)
		j.settle(id)
	}
}

// noteOverrun replaces the overruns of the owner's parts. It is news unless one of them was acknowledged with as many groups.
func (j *Job) noteOverrun(overrun Overrun) {
	j.overruns = slices.DeleteFunc(j.overruns, func(earlier Overrun) bool {
		part := j.owner(earlier.Owner) == overrun.Owner
		if part && earlier.Acknowledged && len(earlier.Groups) == len(overrun.Groups) {
			overrun.Acknowledged = true
		}
		return part
	})
	j.overruns = append(j.overruns, overrun)
	if !overrun.Acknowledged {
		j.notice++
	}
	j.noteAttempt(transcript.Overrun, overrun.Owner, 0, uint32(len(overrun.Groups)))
}

// voidDependent leaves the owner its best attempt at a task, or none at a combine over groups that it has read.
func (j *Job) voidDependent(owner ident.Enrollment, id ident.Task) {
	t, attempts := j.task(id), j.attempts(id)
	worth := func(a attempt) int {
		if a.stage() == reported && t.verdict.hasResult() && a.answer == attempts[t.decided].answer {
			return 4
		}
		return [...]int{reported: 3, holding: 2, lapsed: 1, failed: 0}[a.stage()]
	}
	var theirs []*attempt
	for i := range attempts {
		if a := &attempts[i]; a.stage() != void && j.owner(a.enrollment()) == owner {
			theirs = append(theirs, a)
		}
	}
	slices.SortStableFunc(theirs, func(a, b *attempt) int { return worth(*b) - worth(*a) })
	if !id.IsCombine() || !j.crosses(owner, id) {
		theirs = theirs[1:]
	}
	for _, a := range theirs {
		if a.stage() != reported {
			a.answer = noAnswer
		}
		a.setStage(void)
		j.noteAttempt(transcript.Void, a.enrollment(), id, 0)
	}
}
