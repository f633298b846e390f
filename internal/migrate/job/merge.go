package job

import (
	"slices"

	"capline/internal/migrate/roster"
	"capline/internal/proto/ident"
	"capline/internal/proto/transcript"
)

// ApplyMerge follows the roster's newest merge. What was read cannot be unread, so the owner's count becomes
// the union of its parts, and work on which they vouched for each other is judged again. An ended job only reports that.
func (j *Job) ApplyMerge() {
	merge := j.world.Roster.Merges()[j.merges]
	j.noteMerge(merge)
	members := j.world.Roster.Members(merge[0])
	j.joinAccounts(members, j.overlapOf(members))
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
	// groups is left out when only one of them has an account, and is under the cap.
	groups []uint32
	// dependent lists the tasks with an attempt that would not be independent if they were one owner.
	dependent []ident.Task
}

// overlapOf takes enrollments in order. It passes over the whole job, which a merge is rare enough to afford.
func (j *Job) overlapOf(members []ident.Enrollment) overlap {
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
	likely := newSieve(members)
	isMember := func(e ident.Enrollment) bool {
		_, is := slices.BinarySearch(members, e)
		return is
	}
	// readings counts the members' attempts at a task: all of them, and those that are not void.
	readings := func(id ident.Task) (all, live int) {
		for _, a := range j.peekAttempts(j.peek(id)) {
			if likely.passes(a) && isMember(a.enrollment()) {
				if all++; a.stage() != void {
					live++
				}
			}
		}
		return all, live
	}
	combined := make([]bool, j.combineTasks.Len()+1)
	for n := range j.combineTasks.Len() {
		id := ident.CombineTask(uint32(n))
		all, live := readings(id)
		combined[n+1] = all > 0
		if live > 0 && j.task(id).verdict != split && (live > 1 || slices.ContainsFunc(j.inputs(id), func(group uint32) bool {
			read, _ := readings(ident.GroupTask(group))
			return read > 0
		})) {
			found.dependent = append(found.dependent, id)
		}
	}
	for _, group := range j.suspects(likely, combined) {
		id := ident.GroupTask(group)
		all, live := readings(id)
		if all > 0 || combined[j.peek(id).combine] {
			found.groups = append(found.groups, group)
		}
		if live > 1 {
			found.dependent = append(found.dependent, id)
		}
	}
	found.exposure = uint32(len(found.groups))
	return found
}

// A sieve passes the attempts of some enrollments, and of those that share their low bits.
type sieve [1 << 16]bool

func newSieve(members []ident.Enrollment) *sieve {
	s := new(sieve)
	for _, e := range members {
		s[uint16(e)] = true
	}
	return s
}

func (s *sieve) passes(a attempt) bool { return s[uint16(a.enrollment())] }

// suspects returns, in order, the groups that the enrollments may have read. Dealing waits for these loops, so they go
// through memory in order, and no branch turns on how far a task has got: the processor would guess half of those wrong.
func (j *Job) suspects(likely *sieve, combined []bool) (groups []uint32) {
	for first, page := range j.groupTasks.Pages() {
		for i := range page {
			if t := &page[i]; likely.passes(t.inline[0]) || likely.passes(t.inline[1]) || combined[t.combine] {
				groups = append(groups, uint32(first+i))
			}
		}
	}
	for _, page := range j.spills.list.Pages() {
		for i := range page {
			for _, a := range page[i].attempts {
				if likely.passes(a) && !page[i].task.IsCombine() {
					groups = append(groups, page[i].task.Index())
				}
			}
		}
	}
	slices.Sort(groups)
	return slices.Compact(groups)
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
