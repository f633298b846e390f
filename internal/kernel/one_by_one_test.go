package kernel

import (
	"slices"

	"capline/internal/kernel/roster"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/transcript"
)

// This is the plain rule for a merge, with a pass over all attempts for each. Customers hold checkpoints over what it found.

// FollowOneByOne is Apply for an entry with one update, which has only merges.
func (k *Kernel) FollowOneByOne(update *feed.Update) Outcome {
	k.out.reset(true)
	k.version, k.epoch = update.To, update.Epoch
	for _, merge := range update.Merges {
		k.roster.Merge(merge)
		for _, j := range k.jobs {
			j.applyOne(merge, update.MergeTags.In(merge, j.order.ID))
		}
	}
	return k.out.Outcome
}

// CatchUpOneByOne is CatchUp.
func (j *Job) CatchUpOneByOne(merges []roster.Merge, tags job.MergeTags) {
	for _, merge := range merges {
		if !j.shard.roster.Implies(merge) {
			j.shard.roster.Merge(merge)
			j.applyOne(merge, tags.In(merge, j.order.ID))
		}
	}
}

// PreviewByOnePass returns the exposure, dependent tasks and forbidden groups of PreviewMerge.
func (j *Job) PreviewByOnePass(merge roster.Merge, tags job.Tags) [3]uint32 {
	members := j.shard.roster.Union(merge)
	found := j.overlapByPass(members)
	reader, _ := j.judgeByPass(members, tags, found.exposure > 0)
	return [3]uint32{found.exposure, uint32(len(found.dependent)), uint32(len(reader.Groups))}
}

func (j *Job) applyOne(merge roster.Merge, tags job.Tags) {
	j.recordMerge(merge)
	j.refillDrums()
	members := j.shard.roster.Members(merge[0])
	owner := members[0]
	if found := j.overlapByPass(members); found.exposure > 0 {
		for _, e := range members {
			if groups := j.accounts.Get(e); groups > 0 {
				j.counts.Reads -= uint64(groups)
				j.accounts.Set(e, 0)
			}
		}
		j.accounts.Set(owner, found.exposure)
		j.counts.Reads += uint64(found.exposure)
		j.checkOverrun(members, found.groups)
		for _, id := range found.dependent {
			j.voidOne(owner, id)
		}
	}
	if readers := j.terms().Readers; !readers.IsZero() {
		if found, forbidden := j.judgeByPass(members, tags, j.Exposure(owner) > 0); forbidden {
			j.addOverrun(transcript.Forbidden, found)
		}
		if j.Exposure(owner) > 0 && j.ended == 0 && !j.shard.HasTags(owner, readers.Require) {
			j.recordTags(owner)
		}
		j.weedList()
	}
	if j.ended != 0 {
		j.transcript.CloseRecord()
	}
}

func (j *Job) judgeByPass(members []ident.Enrollment, tags job.Tags, hasRead bool) (job.Overrun, bool) {
	if !hasRead {
		return job.Overrun{}, false
	}
	return j.terms().Readers.Judge(members, j.tagsOfOwner(members, tags), j.overruns, func(to []ident.Enrollment) []uint32 { return j.groupsByPass(to, false) })
}

func (j *Job) groupsByPass(members []ident.Enrollment, inEarlierRuns bool) (groups []uint32) {
	for at := range j.attempts.Len() {
		switch a := j.attempts.Peek(at); {
		case !slices.Contains(members, a.enrollment()) || !inEarlierRuns && a.state() == inherited:
		case a.task.IsCombine():
			groups = append(groups, j.Inputs(a.task)...)
		default:
			groups = append(groups, a.task.Index())
		}
	}
	slices.Sort(groups)
	return slices.Compact(groups)
}

func (j *Job) overlapByPass(members []ident.Enrollment) (found overlap) {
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
	member := func(e ident.Enrollment) bool { return slices.Contains(members, e) }
	live := map[ident.Task]int{}
	for at := range j.attempts.Len() {
		if a := j.attempts.Peek(at); member(a.enrollment()) && a.live() {
			live[a.task]++
		} else if member(a.enrollment()) && a.state() == void {
			live[a.task] += 0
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
	found.groups = j.groupsByPass(members, true)
	found.exposure = uint32(len(found.groups))
	return found
}

func (j *Job) voidOne(owner ident.Enrollment, id ident.Task) {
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
