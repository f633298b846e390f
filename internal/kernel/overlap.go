package kernel

import (
	"slices"

	"capline/internal/base/sparse"
	"capline/internal/kernel/roster"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// A recount has the groups that some owners have read, from the attempts. It goes through those at most once, when it is first asked,
// and then follows any number of merges. No attempt may be added meanwhile.
type recount struct {
	job *Job
	// merges names everybody who will be asked about.
	merges []roster.Merge
	// own leaves out what earlier runs gave. It is kept apart only where a finding goes by it.
	all, own *sparse.Bags[ident.Enrollment]
}

// counted makes the pass, unless that is done.
func (r *recount) counted() *recount {
	if j := r.job; r.all == nil {
		r.all = j.gather(r.merges, 0)
		if r.own = r.all; j.order.Rerun != nil && !j.terms().Readers.IsZero() {
			r.own = j.gather(r.merges, j.InheritedAttempts())
		}
	}
	return r
}

// given takes all of an owner's enrollments, and lists in no order what this run gave them.
func (r *recount) given(members []ident.Enrollment) []uint32 {
	return r.counted().own.Join(members).Distinct()
}

// gather gives each owner that the merges name a bag, with the groups of its attempts from one on.
func (j *Job) gather(merges []roster.Merge, from int) *sparse.Bags[ident.Enrollment] {
	bags := j.shard.roster.Bags(merges, j.terms().Groups)
	for first, page := range j.attempts.Pages() {
		for i := max(0, from-first); i < len(page); i++ {
			if bag, id := bags.Of(page[i].enrollment()), page[i].task; bag != nil && id.IsCombine() {
				bag.Add(j.Inputs(id)...)
			} else if bag != nil {
				bag.Add(id.Index())
			}
		}
	}
	return bags
}

// overrunsAbove describes the owners who have read over so many groups, from one pass over the attempts.
func (j *Job) overrunsAbove(most uint32) (overruns []job.Overrun) {
	var owners []roster.Merge
	for owner, groups := range j.accounts.All() {
		if groups > most {
			owners = append(owners, slices.Clone(j.shard.roster.Members(owner)))
		}
	}
	r := recount{job: j, merges: owners}
	for _, members := range owners {
		overruns = append(overruns, job.Overrun{Owner: members[0], Enrollments: members, Groups: r.counted().all.Join(members).Sorted()})
	}
	return overruns
}

// An overlap is what some owners have read between them.
type overlap struct {
	exposure uint32
	// groups is in no order. It is left out when only one of them has an account, and is under the cap.
	groups []uint32
	// dependent lists the tasks with an attempt that would not be independent if they were one owner.
	dependent []ident.Task
}

// overlapOf takes the owners that a merge joins, and all their enrollments.
// Their work can depend on each other's only at a group that they have read twice, or at the combine over it.
func (r *recount) overlapOf(parts, members []ident.Enrollment) (found overlap) {
	j, accounts := r.job, 0
	for _, e := range parts {
		if groups := j.accounts.Get(e); groups > 0 {
			found.exposure = groups
			accounts++
		}
	}
	if accounts < 2 && found.exposure <= j.terms().Cap {
		return found
	}
	read := r.counted().all.Join(members)
	var suspects []ident.Task
	for _, group := range read.TakeRepeats() {
		suspects = append(suspects, ident.GroupTask(group))
		if covering := j.peek(ident.GroupTask(group)).combine; covering != 0 {
			suspects = append(suspects, ident.CombineTask(covering-1))
		}
	}
	slices.Sort(suspects)
	theirs := func(e ident.Enrollment) bool { return r.all.Of(e) == read }
	return overlap{uint32(len(read.Distinct())), read.Distinct(), slices.DeleteFunc(slices.Compact(suspects), func(id ident.Task) bool {
		votes := len(j.liveAttempts(id, theirs))
		depends := votes > 1 || votes == 1 && (j.crosses(id, theirs) || len(j.prompted(id, theirs)) > 0)
		return !depends || j.peek(id).verdict == Retired
	})}
}

// liveAttempts lists, oldest first, the places of an owner's votes at a task, given or to come.
func (j *Job) liveAttempts(id ident.Task, theirs func(ident.Enrollment) bool) (places []int) {
	for at, a := range j.attemptsAt(id) {
		if a.live() && theirs(a.enrollment()) {
			places = slices.Insert(places, 0, at)
		}
	}
	return places
}

// crosses reports whether a task is a combine over a group that an owner has drawn.
func (j *Job) crosses(id ident.Task, theirs func(ident.Enrollment) bool) bool {
	for i := 0; id.IsCombine() && i < len(j.Inputs(id)); i++ {
		for _, a := range j.attemptsAt(ident.GroupTask(j.Inputs(id)[i])) {
			if a.state() <= void && theirs(a.enrollment()) {
				return true
			}
		}
	}
	return false
}

// prompted lists the places of an owner's attempts at a group that could repeat a result which a combine has shown it.
// Those are all but the votes from before the group had a result.
func (j *Job) prompted(id ident.Task, theirs func(ident.Enrollment) bool) (places []int) {
	shown := false
	for at, a := range j.attemptsAt(id) {
		if _, recheck := slices.BinarySearch(j.rechecks, at); theirs(a.enrollment()) && a.live() && (recheck || a.unanswered()) {
			places = append(places, at)
		}
		shown = shown || theirs(a.enrollment()) && a.state() == glimpsed
	}
	if covering := j.peek(id).combine; covering != 0 {
		for _, a := range j.attemptsAt(ident.CombineTask(covering - 1)) {
			shown = shown || theirs(a.enrollment())
		}
	}
	if !shown {
		return nil
	}
	return places
}
