package kernel

import (
	"slices"

	"capline/internal/base/paged"
	"capline/internal/base/sparse"
	"capline/internal/kernel/deck"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/transcript"
)

// A Job is one run of a function over an input: who may read what, who has, and which results stand.
type Job struct {
	shard  *Kernel
	number uint32
	order  *job.Order

	// accounts has, by owner, how many distinct groups it has been given keys to.
	accounts sparse.Table[ident.Enrollment]
	limit    uint32

	// groups reaches only as far as the window has come, but for a rerun's. inputs has each combine's groups.
	groups, combines paged.List[task]
	inputs           [][]uint32
	// attempts is in the order of charging, and is never shortened.
	attempts paged.List[attempt]
	// digests stand for the answers that have not been accepted, so that no lie takes the room of a result.
	digests sparse.Map[answerKey, digest]
	results results
	// storedBytes sums up the large ones. It follows from the rest of the state.
	storedBytes int64

	fresh *deck.Deck
	// window is how many fresh cards are kept. The groups before frontier have been given theirs.
	window, frontier uint32
	// passed counts those of them that a rerun leaves out. It follows from the rest of the state.
	passed uint32
	// tickets has the last owners to draw a fresh card, and listed those that the policy says are reachable.
	tickets, listed *deck.Drum[ident.Enrollment]
	// named has the owners who may take a task's further cards, in the seed's order.
	named sparse.Map[ident.Task, []ident.Enrollment]
	// inherited is the digest of the charges that a rerun has been given so far.
	inherited ident.Hash

	counts Counts
	// merges counts the shard's merges that the job has applied.
	merges   int
	overruns []job.Overrun
	dates    tagDates
	// doubted lists, with repeats, the accepted tasks that a merge has ever put in doubt.
	doubted []ident.Task
	// rechecks has, in order, the places of the attempts that voted when their task had a result already.
	rechecks []int
	// findings counts the overruns and disputes, and resumed those after which the customer chose to go on.
	findings, resumed uint32
	// A slice has the bars of all its rulings. The next of those is due once it has applied nextRuling merges.
	bars       []job.Bar
	nextRuling int
	// instalment is the one that a slice's groups are now settled in. settledBefore counts those of earlier ones.
	instalment, settledBefore uint32

	ended        ending
	reason, note []byte
	transcript   transcript.Writer

	// warmed is how many of the next fresh cards are in the cache, and warmedCombine whose inputs are. They are no part of the state.
	warmed        int
	warmedCombine ident.Task
}

// Counts sum a job up.
type Counts struct {
	// Stored counts the groups in the blob store, and Skipped those that a rerun leaves out.
	Stored, Skipped uint32
	// Accepted and GivenUp count groups. Faulty counts the accepted ones with a failed document, and Covered those under a combine.
	Accepted, GivenUp, Faulty, Covered uint32
	Combines, CombinesAccepted         uint32
	// Unsettled counts the tasks that need work, the groups that the window has yet to reach included.
	Unsettled uint32
	// Grants counts cards drawn, and Reads distinct pairs of owner and group.
	Grants, Reads uint64
	// Failures counts the tasks given up, by cause.
	Failures [exchange.FailureKinds]uint32
}

type ending uint8

const (
	finished ending = iota + 1
	cancelled
)

func open(k *Kernel, number uint32, order job.Order) *Job {
	j := &Job{shard: k, number: number, order: &order}
	j.counts.Unsettled = order.Terms.Groups
	j.shuffle()
	j.record(transcript.Event{Kind: transcript.Open, Number: transcript.VersionOf(order.Slice)})
	for _, merge := range k.roster.Merges() {
		j.recordMerge(merge)
	}
	j.finishIfDone() // It may have no groups.
	return j
}

// Dealing reports whether the job gives out tasks.
func (j *Job) Dealing() bool { return j.ended == 0 && !j.AwaitsCustomer() && !j.AwaitsRuling() }

// AwaitsCustomer reports whether an overrun or a dispute has yet to be answered.
func (j *Job) AwaitsCustomer() bool { return j.resumed != j.findings }

// resume goes on after findings. An owner who is over the cap stays shut out, and the cap stays.
func (j *Job) resume(findings uint32) {
	if j.ended != 0 || findings != j.findings || j.resumed == findings {
		return
	}
	j.resumed = findings
	for i := range j.overruns {
		j.overruns[i].Acknowledged = true
	}
	for i := range j.bars {
		j.bars[i].Acknowledged = true
	}
	j.record(transcript.Event{Kind: transcript.Resume})
	j.finishIfDone()
}

func (j *Job) cancel(reason []byte) {
	if j.ended == 0 {
		j.reason = slices.Clone(reason)
		j.end(cancelled, transcript.Cancel)
	}
}

// Settled reports whether nothing is left to do. Only such a job can finish, so no policy can pass off part of one as the whole.
func (j *Job) Settled() bool { return j.counts.Unsettled == 0 && j.Dealing() && j.Uncovered() == 0 }

// finishIfDone leaves a slice to the directory's word, since a merge may yet give it work while the others run.
func (j *Job) finishIfDone() { j.finishIf(!j.isSlice()) }

func (j *Job) finishIf(allowed bool) {
	if allowed && j.Settled() {
		j.end(finished, transcript.Finish)
	}
}

func (j *Job) end(how ending, kind transcript.Kind) {
	j.record(transcript.Event{Kind: kind})
	j.transcript.CloseRecord()
	j.dateKeptTags()
	// Grants on their way to release still point at the old order.
	order := *j.order
	order.WrappedSecret = nil
	j.ended, j.order = how, &order
	j.shuffle()
	j.digests = sparse.Map[answerKey, digest]{}
}

func (j *Job) record(event transcript.Event) { j.transcript.Append(event) }

func (j *Job) recordAttempt(kind transcript.Kind, e ident.Enrollment, id ident.Task, number uint32) {
	j.record(transcript.Event{Kind: kind, Enrollment: e, Task: id, Number: number})
}

func (j *Job) changed(id ident.Task) { j.shard.out.change(Held{j.number, id}) }

func (j *Job) owner(e ident.Enrollment) ident.Enrollment { return j.shard.roster.Owner(e) }

func (j *Job) terms() *job.Terms { return &j.order.Terms }
