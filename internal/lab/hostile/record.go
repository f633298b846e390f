package hostile

import (
	"bytes"
	"maps"
	"slices"

	"capline/internal/kernel"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/pack"
)

// A record is what the rig knows of the fleet without asking the kernel.
type record struct {
	// members has all the enrollments of each one that was merged, in order.
	members        map[ident.Enrollment][]ident.Enrollment
	barred         map[ident.Enrollment]bool
	barredMachines map[ident.Machine]bool
	spent          map[ident.Machine]uint64
	// tagged is nil in a history without tags.
	tagged map[ident.Enrollment]bool
}

func newRecord() record {
	return record{map[ident.Enrollment][]ident.Enrollment{}, map[ident.Enrollment]bool{}, map[ident.Machine]bool{}, map[ident.Machine]uint64{}, nil}
}

func (rec *record) membersOf(e ident.Enrollment) []ident.Enrollment {
	if members := rec.members[e]; members != nil {
		return members
	}
	return []ident.Enrollment{e}
}

func (rec *record) merge(enrollments []ident.Enrollment) {
	var all []ident.Enrollment
	for _, e := range enrollments {
		all = append(all, rec.membersOf(e)...)
	}
	slices.Sort(all)
	all = slices.Compact(all)
	for _, e := range all {
		rec.members[e] = all
	}
}

// A Run is one job, and the rig's record of it.
type Run struct {
	ID              ident.Job
	Job             *kernel.Job
	Before          *Run
	Manifest, Proof []byte
	// Siblings has all slices of its job in order, if it is one.
	Siblings []*Run

	rig   *Rig
	terms job.Terms
	// packs are yet to be stored, and parts are a rerun's charges.
	packs   []pack.Layout
	stored  uint32
	parts   [][]byte
	skipped map[uint32]bool

	// read has the groups that each enrollment can read, over this run and those before it.
	read map[ident.Enrollment]map[uint32]bool
	// given has the tasks of this run that each enrollment had keys to, and combined the groups under those.
	given    map[pair]bool
	combined map[pair]bool
	// shownAt has, for each of the latter, how many claims there were on the group by then.
	shownAt map[pair]int
	claims  map[ident.Task][]claim
	results map[ident.Task]job.Result
	// forbidden has an enrollment of each owner who had read when a merge showed that it may not.
	forbidden map[ident.Enrollment]bool
	// sinceLoss has, for each enrollment that lost the tag after the run's first key, those that have had a key since.
	sinceLoss map[ident.Enrollment]map[ident.Enrollment]bool
	// heldFor has the totals over the whole cap that a slice has been held for.
	heldFor          []total
	heldForForbidden bool
	lastRuling       kernel.Entry
	// taggedAtEnd is nil until a tag changes after the run has ended.
	taggedAtEnd map[ident.Enrollment]bool
}

type pair struct {
	enrollment ident.Enrollment
	task       ident.Task
}

// A claim is a result that was sent by an owner who had been given the task. One from before the rig came has no bytes.
type claim struct {
	enrollment ident.Enrollment
	sealed     []byte
	faulty     bool
}

func newRun(r *Rig, j *kernel.Job, before *Run) *Run {
	run := &Run{
		ID: j.Order().ID, Job: j, Before: before, rig: r, terms: j.Order().Terms,
		read: map[ident.Enrollment]map[uint32]bool{}, given: map[pair]bool{}, combined: map[pair]bool{}, shownAt: map[pair]int{},
		claims: map[ident.Task][]claim{}, results: map[ident.Task]job.Result{}, forbidden: map[ident.Enrollment]bool{},
		sinceLoss: map[ident.Enrollment]map[ident.Enrollment]bool{},
	}
	if before != nil {
		for e, groups := range before.read {
			run.read[e] = maps.Clone(groups)
		}
	}
	return run
}

func adoptRun(r *Rig, j *kernel.Job) *Run {
	run := newRun(r, j, nil)
	run.stored = run.terms.Groups
	for n := range j.Attempts() {
		e, task := j.Attempt(n)
		if run.combined[pair{e, task}] {
			continue // it stands for a combine that was split
		}
		run.give(e, task, run.groupsUnder(task))
		if !slices.Contains(slices.Collect(j.Pending(task)), e) {
			run.claims[task] = append(run.claims[task], claim{enrollment: e})
		}
	}
	for _, result := range run.Results() {
		run.results[result.Task] = result
	}
	return run
}

func (run *Run) groupsUnder(task ident.Task) []uint32 {
	if task.IsCombine() {
		return run.Job.Inputs(task)
	}
	return []uint32{task.Index()}
}

func (run *Run) give(e ident.Enrollment, task ident.Task, groups []uint32) {
	run.given[pair{e, task}] = true
	if run.read[e] == nil {
		run.read[e] = map[uint32]bool{}
	}
	for _, group := range groups {
		run.read[e][group] = true
		if task.IsCombine() && !run.combined[pair{e, ident.GroupTask(group)}] {
			shown := pair{e, ident.GroupTask(group)}
			run.combined[shown], run.shownAt[shown] = true, len(run.claims[shown.task])
		}
	}
}

// Read returns, in order, the groups that the machines of e's owner can read, from this run or one before it.
func (run *Run) Read(e ident.Enrollment) []uint32 {
	var groups []uint32
	for _, member := range run.rig.record.membersOf(e) {
		groups = slices.AppendSeq(groups, maps.Keys(run.read[member]))
	}
	slices.Sort(groups)
	return slices.Compact(groups)
}

// Readers returns every enrollment that can read anything, in order.
func (run *Run) Readers() []ident.Enrollment { return slices.Sorted(maps.Keys(run.read)) }

func (run *Run) ownerHas(set map[pair]bool, e ident.Enrollment, task ident.Task) bool {
	return slices.ContainsFunc(run.rig.record.membersOf(e), func(member ident.Enrollment) bool { return set[pair{member, task}] })
}

// ownWork reports whether a task is a combine over a group that e's owner was given.
func (run *Run) ownWork(e ident.Enrollment, task ident.Task) bool {
	return task.IsCombine() && slices.ContainsFunc(run.Job.Inputs(task), func(group uint32) bool {
		return run.ownerHas(run.given, e, ident.GroupTask(group))
	})
}

// prompted reports whether e's owner had been shown a group's result, through a combine, before the nth claim on it.
func (run *Run) prompted(e ident.Enrollment, task ident.Task, n int) bool {
	return slices.ContainsFunc(run.rig.record.membersOf(e), func(member ident.Enrollment) bool {
		at, shown := run.shownAt[pair{member, task}]
		return shown && at <= n
	})
}

func (r *Rig) checkReply(turn *kernel.Turn, reply *kernel.Reply) {
	if turn.Enrollment > ident.MaxEnrollment {
		demand(len(reply.Grants) == 0, "cap: enrollment %d cannot exist, and was given keys", turn.Enrollment)
		return
	}
	e, spent := turn.Enrollment, turn.Seq <= r.record.spent[turn.Machine]
	r.record.spent[turn.Machine] = max(turn.Seq, r.record.spent[turn.Machine])
	if r.record.barred[e] || r.record.barredMachines[turn.Machine] {
		demand(len(reply.Grants) == 0, "machine %d is barred, and was given keys", turn.Machine)
		return
	}
	for _, report := range turn.Reports {
		if run := r.numbered(report.Job); run != nil && report.Failure == exchange.NoFailure && run.ownerHas(run.given, e, report.Task) {
			run.claims[report.Task] = append(run.claims[report.Task], claim{e, report.Sealed, report.Faulty})
		}
	}
	for i := range reply.Grants {
		grant := &reply.Grants[i]
		to, charged := grant.To()
		demand(to == turn.Machine && charged == e, "machine %d was sent a grant for machine %d", turn.Machine, to)
		demand(!spent || grant.From() == kernel.Again, "machine %d drew under a spent number", turn.Machine)
		r.numbered(grant.Held().Job).checkGrant(e, grant)
	}
}

func (run *Run) checkGrant(e ident.Enrollment, grant *kernel.Grant) {
	task, before := grant.Held().Task, len(run.Read(e))
	demand(before <= int(run.terms.Cap), "cap: enrollment %d is over the cap, and was given %v", e, task)
	demand(run.mayRead(e), "readers: enrollment %d may not read, and was given %v", e, task)
	run.checkSiblings(e, task)
	for _, keyed := range run.sinceLoss {
		keyed[e] = true
	}
	if grant.From() == kernel.Again {
		demand(run.ownerHas(run.given, e, task), "cap: enrollment %d was given %v again, which its owner never drew", e, task)
	} else {
		demand(!run.ownerHas(run.given, e, task), "independence: the owner of enrollment %d drew %v twice", e, task)
		demand(!run.ownerHas(run.combined, e, task), "independence: enrollment %d drew %v, which its owner has combined", e, task)
	}
	demand(!run.ownWork(e, task), "independence: enrollment %d was given %v, over its owner's own work", e, task)

	groups := []uint32{task.Index()}
	if task.IsCombine() {
		groups = nil
		for _, input := range grant.Inputs() {
			groups = append(groups, input.Group)
			demand(bytes.Equal(input.Sealed, run.result(ident.GroupTask(input.Group)).Sealed), "one result: %v has another for group %d", task, input.Group)
		}
	}
	for _, group := range groups {
		demand(group < run.stored && !run.skipped[group], "group %d was dealt, which is not stored or is left out", group)
	}
	run.give(e, task, groups)
	most := min(run.terms.Cap/max(1, run.terms.MergeMargin), uint32(uint64(run.terms.Cap)*uint64(run.stored)/uint64(run.terms.Groups)))
	after := len(run.Read(e))
	demand(after == before || after <= int(most), "cap: the owner of enrollment %d has keys to %d groups, and may have %d", e, after, most)
}

// Results returns all that the kernel shows, the groups first.
func (run *Run) Results() (all []job.Result) {
	for _, from := range []ident.Task{ident.GroupTask(0), ident.CombineTask(0)} {
		for more := true; more; {
			var page []byte
			page, from, more = run.Job.Results(from, 256)
			all = appendResults(all, page)
		}
	}
	return all
}

func appendResults(all []job.Result, page []byte) []job.Result {
	err := job.ReadResults(page, func(result job.Result) error {
		all = append(all, result)
		return nil
	})
	demand(err == nil, "a page of results cannot be read: %v", err)
	return all
}

func (run *Run) result(task ident.Task) job.Result {
	page, _, _ := run.Job.Results(task, 1)
	shown := appendResults(nil, page)
	demand(len(shown) == 1 && shown[0].Task == task && shown[0].Failure == exchange.NoFailure, "one result: %v has none to show", task)
	return shown[0]
}

// confirmed reports whether enough independent owners, as they are known now, have sent these bytes.
func (run *Run) confirmed(result job.Result) bool {
	faulty, owners := run.Job.Standing(result.Task).Answer.Faulty(), map[ident.Enrollment]bool{}
	for n, c := range run.claims[result.Task] {
		if (c.sealed == nil || bytes.Equal(c.sealed, result.Sealed) && c.faulty == faulty) && !run.ownWork(c.enrollment, result.Task) &&
			(c.sealed == nil || !run.prompted(c.enrollment, result.Task, n)) {
			owners[run.rig.record.membersOf(c.enrollment)[0]] = true
		}
	}
	if faulty {
		return len(owners) >= 2+int(run.terms.Checks)
	}
	return len(owners) >= 1+int(run.terms.Checks)
}

func (run *Run) checkAccepted(task ident.Task) {
	_, earlier := run.results[task]
	demand(!earlier, "one result: %v was accepted when it had been settled", task)
	run.results[task] = run.result(task)
	demand(run.confirmed(run.results[task]), "independence: %v was accepted on the word of too few owners", task)
}

func (run *Run) checkResults() {
	doubted := append(run.Job.Doubted(kernel.Rechecking), run.Job.Doubted(kernel.Disputed)...)
	shown, covered := run.Results(), map[uint32]int{}
	for _, result := range shown {
		first, known := run.results[result.Task]
		if !known && result.Failure != exchange.NoFailure {
			run.results[result.Task], first = result, result
		}
		demand(bytes.Equal(first.Sealed, result.Sealed) && first.Failure == result.Failure, "one result: that of %v has changed", result.Task)
		demand(result.Failure != exchange.NoFailure || run.confirmed(result) || slices.Contains(doubted, result.Task),
			"independence: %v lacks agreement since a merge, and is not marked", result.Task)
		for _, group := range result.Inputs {
			covered[group]++
			demand(covered[group] == 1, "one result: group %d counts twice in the summary", group)
		}
	}
	demand(len(shown) == len(run.results), "one result: %d were settled, and %d are shown", len(run.results), len(shown))
	if cancelled, _ := run.Job.Cancelled(); cancelled || !run.Job.Ended() {
		return
	}
	for group := range run.terms.Groups {
		task := ident.GroupTask(group)
		result, settled := run.results[task]
		demand(settled != run.skipped[group], "the job finished without group %d", group)
		needsCombine := run.terms.Combine && settled && result.Failure == exchange.NoFailure && !run.Job.Standing(task).Answer.Faulty()
		demand(needsCombine == (covered[group] == 1), "the job finished with group %d wrongly in or out of its combines", group)
	}
}

func (run *Run) checkAccounts() {
	if !run.Job.Inherited() {
		return
	}
	var reads, overruns int
	most := int(run.terms.Cap)
	if stored := int(run.Job.Counts().Stored); run.Job.Ended() && stored > 0 {
		most = most * stored / int(run.terms.Groups)
	}
	for _, e := range run.Readers() {
		read := run.Read(e)
		demand(int(run.Job.Exposure(e)) == len(read), "cap: the owner of enrollment %d has keys to %d groups, and is charged for %d", e, len(read), run.Job.Exposure(e))
		members := run.rig.record.membersOf(e)
		if first := slices.IndexFunc(members, func(m ident.Enrollment) bool { return run.read[m] != nil }); members[first] != e {
			continue
		}
		reads += len(read)
		if len(read) > most && run.Siblings == nil { // A slice's share is no cap: see checkRuled.
			overruns++
			demand(slices.ContainsFunc(run.Job.Overruns(), func(o job.Overrun) bool { return !o.Forbidden && o.Owner == members[0] && slices.Equal(o.Groups, read) }),
				"cap: the owner of enrollment %d is over the cap, and the job does not say so", e)
		}
	}
	demand(uint64(reads) == run.Job.Counts().Reads && overruns == len(job.OverCap(run.Job.Overruns())), "the job's sums are not those of its accounts")
}
