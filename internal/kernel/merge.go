package kernel

import (
	"slices"

	"capline/internal/kernel/roster"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/transcript"
)

// applyMerge follows the shard's newest merge. What was read cannot be unread, so the owner's account becomes the union
// of its parts, and work on which they checked each other is judged again. An ended job only reports that.
func (j *Job) applyMerge(tags job.Tags) {
	merge := j.shard.roster.Merges()[j.merges]
	j.recordMerge(merge)
	j.refillDrums()
	members := j.shard.roster.Members(merge[0])
	if found := j.overlapOf(members); found.exposure > 0 {
		for _, e := range members {
			if groups := j.accounts.Get(e); groups > 0 {
				j.counts.Reads -= uint64(groups)
				j.accounts.Set(e, 0)
			}
		}
		j.accounts.Set(members[0], found.exposure)
		j.counts.Reads += uint64(found.exposure)
		j.checkOverrun(members, found.groups)
		for _, id := range found.dependent {
			j.voidDependent(members[0], id)
		}
	}
	j.checkReaders(members, tags)
	if j.ended != 0 {
		j.transcript.CloseRecord()
	}
}

func (j *Job) refillDrums() {
	j.tickets.Refill(j.tickets.Tickets())
	j.listed.Refill(j.listed.Tickets())
}

func (j *Job) recordMerge(merge roster.Merge) {
	j.recordList(transcript.Merge, merge)
	j.merges++
}

func (j *Job) recordList(kind transcript.Kind, enrollments []ident.Enrollment) {
	list := make([]uint32, len(enrollments))
	for i, e := range enrollments {
		list[i] = uint32(e)
	}
	j.record(transcript.Event{Kind: kind, List: list})
}

// CatchUp applies to a loaded archive those of the directory's merges that are news to it.
// It goes by what they say, since after a restore the directory may lack some of the job's, or have them in another order.
func (j *Job) CatchUp(merges []roster.Merge, tags job.MergeTags) {
	for _, merge := range merges {
		if !j.shard.roster.Implies(merge) {
			j.shard.roster.Merge(merge)
			j.applyMerge(tags.In(merge, j.order.ID))
		}
	}
}

// Merges returns those that the job has applied.
func (j *Job) Merges() []roster.Merge { return j.shard.roster.Merges() }

// PreviewMerge reports what a merge would do that leaves its owner these tags, and changes nothing.
func (j *Job) PreviewMerge(merge roster.Merge, tags job.Tags) job.MergeEffect {
	members := j.shard.roster.Union(merge)
	found := j.overlapOf(members)
	reader, forbidden := j.judgeReader(members, tags, found.exposure > 0)
	_, newReader := job.AddOverrun(j.overruns, reader)
	_, newOverrun := job.AddOverrun(j.overruns, job.Overrun{Enrollments: members, Groups: found.groups})
	holds := j.ended == 0 && (forbidden && newReader || found.exposure > j.terms().Cap && newOverrun && !j.isSlice())
	return job.MergeEffect{Exposure: found.exposure, Cap: j.capInForce(), Dependent: uint32(len(found.dependent)), ForbiddenGroups: uint32(len(reader.Groups)), Holds: holds}
}

// An overlap is what some enrollments have read between them.
type overlap struct {
	exposure uint32
	// groups is left out when only one of them has an account, and is under the cap.
	groups []uint32
	// dependent lists the tasks with an attempt that would not be independent if they were one owner.
	dependent []ident.Task
}

// overlapOf takes enrollments in order. It counts from the attempts, in one pass that a merge is rare enough to afford.
func (j *Job) overlapOf(members []ident.Enrollment) (found overlap) {
	accounts := 0
	for _, e := range members {
		if groups := j.accounts.Get(e); groups > 0 {
			found.exposure = groups
			accounts++
		}
	}
	if accounts < 2 && found.exposure <= j.terms().Cap {
		return found
	}
	isMember := make([]bool, members[len(members)-1]+2)
	for _, e := range members {
		isMember[e] = true
	}
	member := func(e ident.Enrollment) bool { return isMember[min(int(e), len(isMember)-1)] }
	// live counts the members' votes, given or to come, at each task that one of them drew.
	live := map[ident.Task]int{}
	for _, page := range j.attempts.Pages() {
		for i := range page {
			a := &page[i]
			if !member(a.enrollment()) {
				continue
			}
			found.groups = j.appendGroups(found.groups, a.task)
			if a.live() {
				live[a.task]++
			} else if a.state() == void {
				live[a.task] += 0
			}
		}
	}
	drew := func(group uint32) bool {
		_, drawn := live[ident.GroupTask(group)]
		return drawn
	}
	for id, votes := range live {
		crossed := votes > 0 && id.IsCombine() && slices.ContainsFunc(j.Inputs(id), drew)
		if (votes > 1 || crossed || len(j.prompted(id, member)) > 0) && j.peek(id).verdict != Retired {
			found.dependent = append(found.dependent, id)
		}
	}
	slices.Sort(found.dependent)
	slices.Sort(found.groups)
	found.groups = slices.Compact(found.groups)
	found.exposure = uint32(len(found.groups))
	return found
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

// checkOverrun only notes an owner who is over a slice's share, since the ruling says whether it is over the cap.
func (j *Job) checkOverrun(members []ident.Enrollment, groups []uint32) {
	if j.overCap(members[0]) && j.isSlice() {
		j.recordAttempt(transcript.Overrun, members[0], 0, uint32(len(groups)))
	} else if j.overCap(members[0]) {
		j.addOverrun(transcript.Overrun, job.Overrun{Owner: members[0], Enrollments: members, Groups: groups})
	}
}

func (j *Job) addOverrun(kind transcript.Kind, overrun job.Overrun) {
	var isNews bool
	if j.overruns, isNews = job.AddOverrun(j.overruns, overrun); isNews {
		j.findings++
	}
	j.recordAttempt(kind, overrun.Owner, 0, uint32(len(overrun.Groups)))
}

// voidDependent leaves the owner its best attempt at a task, the oldest of equals, or none at a combine over groups that it has read,
// and none that is prompted. A result that then lacks votes keeps its bytes, and needs work again.
func (j *Job) voidDependent(owner ident.Enrollment, id ident.Task) {
	t := j.peek(id)
	prompted := j.prompted(id, func(e ident.Enrollment) bool { return j.owner(e) == owner })
	worth := func(at int) int {
		switch a := j.attempts.Peek(at); {
		case slices.Contains(prompted, at):
			return -1
		case a.unanswered():
			return 0
		case t.verdict.HasResult() && a.state() == t.decided:
			return 2
		}
		return 1
	}
	var theirs []int
	best := -1
	for at, a := range j.attemptsAt(id) {
		if a.live() && j.owner(a.enrollment()) == owner {
			if theirs = append(theirs, at); best < 0 || worth(at) >= worth(best) {
				best = at
			}
		}
	}
	crossed := id.IsCombine() && slices.ContainsFunc(j.Inputs(id), func(group uint32) bool {
		return j.acquaintance(owner, ident.GroupTask(group)) == firstHand
	})
	for _, at := range slices.Backward(theirs) {
		if at != best || crossed || worth(at) < 0 {
			j.setState(at, void)
			j.recordAttempt(transcript.Void, j.attempts.Peek(at).enrollment(), id, 0)
		}
	}
	if t.verdict == Accepted && j.votesLacking(id, Answer(t.decided)) > 0 {
		j.setVerdict(id, Rechecking)
		j.doubted = append(j.doubted, id)
	}
	j.changed(id)
}
