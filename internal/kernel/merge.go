package kernel

import (
	"slices"

	"capline/internal/kernel/roster"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/transcript"
)

// merge applies merges to the shard and its jobs, in about one pass over each job. An archive takes only those that are news to it.
func (k *Kernel) merge(jobs []*Job, merges []roster.Merge, tags job.MergeTags, onlyNews bool) {
	recounts := make([]recount, len(jobs))
	for n, merge := range merges {
		if onlyNews && k.roster.Implies(merge) {
			continue
		}
		parts := k.roster.Merge(merge)
		for i, j := range jobs {
			recounts[i].job, recounts[i].merges = j, merges[n:]
			j.applyMerge(merge, parts, &recounts[i], tags.In(merge, j.order.ID))
		}
	}
	for i := 0; len(merges) > 0 && i < len(jobs); i++ {
		job.SortGroups(jobs[i].overruns)
	}
}

// applyMerge follows the shard's newest merge. What was read cannot be unread, so the owner's account becomes the union
// of its parts, and work on which they checked each other is judged again. An ended job only reports that.
func (j *Job) applyMerge(merge, parts roster.Merge, r *recount, tags job.Tags) {
	j.recordMerge(merge)
	j.refillDrums()
	members := j.shard.roster.Members(merge[0])
	if found := r.overlapOf(parts, members); found.exposure > 0 {
		for _, e := range parts {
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
	j.checkReaders(members, r, tags)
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
	j.shard.merge([]*Job{j}, merges, tags, true)
}

// Merges returns those that the job has applied.
func (j *Job) Merges() []roster.Merge { return j.shard.roster.Merges() }

// PreviewMerge reports what a merge would do that leaves its owner these tags, and changes nothing.
func (j *Job) PreviewMerge(merge roster.Merge, tags job.Tags) job.MergeEffect {
	members, r := j.shard.roster.Union(merge), &recount{job: j, merges: []roster.Merge{merge}}
	found := r.overlapOf(members, members)
	reader, forbidden := j.judgeReader(members, r, tags, found.exposure > 0)
	_, newReader := job.AddOverrun(j.overruns, reader)
	_, newOverrun := job.AddOverrun(j.overruns, job.Overrun{Enrollments: members, Groups: found.groups})
	holds := j.ended == 0 && (forbidden && newReader || found.exposure > j.terms().Cap && newOverrun && !j.isSlice())
	return job.MergeEffect{Exposure: found.exposure, Cap: j.capInForce(), Dependent: uint32(len(found.dependent)), ForbiddenGroups: uint32(len(reader.Groups)), Holds: holds}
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
	t, theirs := j.peek(id), func(e ident.Enrollment) bool { return j.owner(e) == owner }
	votes, prompted, crossed := j.liveAttempts(id, theirs), j.prompted(id, theirs), j.crosses(id, theirs)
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
	best := slices.MaxFunc(votes, func(a, b int) int { return worth(a) - worth(b) })
	for _, at := range votes {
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
