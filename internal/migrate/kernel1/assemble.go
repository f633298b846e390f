package kernel1

import (
	"capline/internal/kernel/roster"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/transcript"
)

// A Draft is a shard whose history other code has kept. Like a snapshot it is trusted, and no entry can bring one in.
type Draft struct {
	Version uint64
	Merges  []roster.Merge
	// Barred is indexed by enrollment, and Machines by machine.
	Barred   []bool
	Machines []DraftMachine
	// Jobs are numbered from one, and have seen every merge.
	Jobs []DraftJob
}

// A DraftMachine is what the shard knew of one machine.
type DraftMachine struct {
	Seq        uint64
	Enrollment ident.Enrollment
	Barred     bool
	Held       []Held
}

// A DraftJob is wholly stored, and all of it is in the window.
type DraftJob struct {
	Order job.Order
	Limit uint32
	// Task describes each group, and each of so many Combines. A group lies under the last combine that names it.
	Task     func(ident.Task) DraftTask
	Combines uint32
	Grants   uint64

	Overruns          []job.Overrun
	Findings, Resumed uint32
	State             job.State
	Reason, Note      []byte
	Transcript        transcript.Writer
}

// A DraftTask is one task. If it needs work it gets so many Cards, of which those of a group's first readers are fresh.
type DraftTask struct {
	Verdict  Verdict
	Inputs   []uint32
	Attempts []DraftAttempt
	Cards    int
	// Answers has the distinct results that were reported, in the order of their numbers. Accepted is one of those.
	Answers  [][]byte
	Accepted Answer
	Failure  exchange.Failure
}

// A DraftAttempt is one reader of a task, and its answer if it has given one.
type DraftAttempt struct {
	Enrollment ident.Enrollment
	Answer     Answer
	Void       bool
}

// Assemble replaces the shard with a draft. It takes no account on trust, but counts each from the attempts.
func (k *Kernel) Assemble(draft *Draft) {
	*k = Kernel{version: draft.Version, barred: draft.Barred}
	for _, merge := range draft.Merges {
		k.roster.Merge(merge)
	}
	for _, m := range draft.Machines {
		k.machines = append(k.machines, machine{seq: m.Seq, enrollment: m.Enrollment, barred: m.Barred, held: m.Held})
	}
	for i := range draft.Jobs {
		k.opened++
		k.add(k.assembleJob(&draft.Jobs[i]))
		draft.Jobs[i] = DraftJob{} // so that only one job at a time is in memory twice
	}
}

func (k *Kernel) assembleJob(draft *DraftJob) *Job {
	order := draft.Order
	j := &Job{
		shard: k, number: k.opened, order: &order, limit: draft.Limit, digests: map[answerKey]digest{},
		frontier: order.Terms.Groups, window: order.Terms.Groups * uint32(order.Terms.Quorum()),
		counts: Counts{Stored: order.Terms.Groups, Combines: draft.Combines, Grants: draft.Grants},
		merges: k.MergeCount(), overruns: draft.Overruns, findings: draft.Findings, resumed: draft.Resumed,
		ended:  map[job.State]ending{job.Finished: finished, job.Cancelled: cancelled}[draft.State],
		reason: draft.Reason, note: draft.Note, transcript: draft.Transcript,
	}
	j.makeDecks()
	for group := range order.Terms.Groups {
		j.assembleTask(ident.GroupTask(group), draft.Task(ident.GroupTask(group)))
	}
	for n := range draft.Combines {
		j.assembleTask(ident.CombineTask(n), draft.Task(ident.CombineTask(n)))
	}
	j.countAccounts()
	return j
}

func (j *Job) assembleTask(id ident.Task, draft DraftTask) {
	j.listOf(id).Append(task{verdict: draft.Verdict, readers: uint8(len(draft.Attempts))})
	for _, a := range draft.Attempts {
		if a.Void {
			a.Answer = void
		}
		j.addAttempt(id, a.Enrollment, uint8(a.Answer))
	}
	if id.IsCombine() {
		j.inputs = append(j.inputs, draft.Inputs)
		if draft.Verdict != Retired {
			j.cover(id)
		}
	}
	for i, sealed := range draft.Answers {
		if answer := Answer(i + 1); answer == draft.Accepted {
			j.keepResult(id, answer, sealed)
		} else if j.ended == 0 {
			j.digests[keyOf(id, answer)] = digestOf(sealed, false)
		}
	}
	switch draft.Verdict {
	case GivenUp:
		j.keepFailure(id, draft.Failure)
	case Rechecking, Disputed:
		j.doubted = append(j.doubted, id)
	}
	if draft.Verdict.NeedsWork() {
		j.counts.Unsettled++
	}
	if !j.needsWork(id) {
		return
	}
	t, in := j.task(id), Combines
	if !id.IsCombine() {
		for in = Retries; int(t.readers+t.fresh) < j.terms().Quorum(); t.fresh++ {
			j.decks[Fresh].Add(id)
		}
	}
	j.setExtra(id, draft.Cards-int(t.fresh), in)
}
