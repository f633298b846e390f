package policy

import (
	"cmp"
	"time"

	"capline/internal/kernel"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/spec"
)

// builtInSeconds stands for the time limit of a function that has none.
const builtInSeconds = 3600

// A liveJob is what every rule may know of a job that has not ended: the kernel's record, its times, and the policy's note.
type liveJob struct {
	kernel.JobView
	pacing
	order  job.Order
	terms  *job.Terms
	census *census
	// memoryMiB is what a machine needs for the function and a group of the usual size.
	memoryMiB uint64
	// holdersSuffice is set while the owners who have its data could finish it. The others may then never fetch that.
	holdersSuffice bool
	dataID         spec.DataID
	note           job.Note
	notedSamples   int
	// scaledTo is one more than the last share of the limit that this leader gave the kernel.
	scaledTo uint32
	// starved is set while owners who may take its work have not asked for long, and until signsUntil it wants to hear from its few owners.
	starved    bool
	signsUntil Moment
	large      map[ident.Task]*tooLarge
	*outbox
	// refusedUntil is set whenever a placer says that it cannot read the job, and flowingUntil whenever a result shows that one can.
	refusedUntil, flowingUntil Moment
	// shunnedUntil is set whenever a machine whose owner has read some of the job leaves it out of a bid. It is only for the status.
	shunnedUntil Moment
	// resultsWait is the ledger's own word, since resultsWaitAt, and waiting counts the awaited attempts by what they wait for.
	resultsWait   job.ResultsWait
	resultsWaitAt Moment
	waiting       [waitKinds]int
	// hasFaults is set once a machine has had one in it. usualScore is by the fleet's sample of usualAt.
	hasFaults  bool
	usualScore float32
	usualAt    Moment
	// first is set while it is dealt ahead of others, and jumpsQueues while machines are to put its tasks before others.
	first, jumpsQueues bool
	// over is set once the policy has seen the job end.
	over bool
}

func newLiveJob(view kernel.JobView, out *outbox) *liveJob {
	j := &liveJob{JobView: view, order: view.Order(), note: job.ReadNote(view.Note()), large: map[ident.Task]*tooLarge{}, outbox: out}
	j.terms, j.dataID = &j.order.Terms, j.order.Terms.Function.Data.ID()
	j.long = time.Duration(j.note.LongTaskMs) * time.Millisecond
	j.reckonMemory()
	return j
}

func (j *liveJob) reckonMemory() {
	j.memoryMiB = j.terms.MemoryMiB(j.order.InputBytes, j.note.RecordBytes)
}

// fitsAny reports whether the least that a worker may lend is enough, so that the directory's word on owners is all that it takes.
func (j *liveJob) fitsAny() bool {
	return j.memoryMiB <= spec.LeastMemory>>20 && j.terms.Function.Needs == 0
}

func (j *liveJob) saveNote() {
	*j.commands = j.commands.SetNote(j.order.ID, j.note.Encode())
	j.spill()
}

// noteLongTask leaves the job's times for the next leader, whenever they rest on twice as many tasks.
func (j *liveJob) noteLongTask() {
	if j.timed() && j.groupTime.Samples >= 2*j.notedSamples {
		j.note.LongTaskMs, j.notedSamples = j.long.Milliseconds()+1, j.groupTime.Samples
		j.saveNote()
	}
}

// knownLongTask is by this leader's own timing or, until that counts, by an earlier one's.
func (j *liveJob) knownLongTask() (long time.Duration, known bool) {
	if j.timed() {
		return j.long, true
	}
	return time.Duration(j.note.LongTaskMs) * time.Millisecond, j.note.LongTaskMs > 0
}

// bit stands for the job in a set that may also seem to have others.
func (j *liveJob) bit() uint64 { return 1 << (j.Number() % 64) }

// pieces is how many an average group has, since no ledger knows a group's size.
func (j *liveJob) pieces() uint64 {
	if groups := uint64(j.terms.Groups); j.terms.Function.Format.IsOneByOne() {
		return max(1, (j.terms.Documents+groups-1)/groups)
	}
	return 1
}

// timeLimit is a group's. Each of its pieces has the function's.
func (j *liveJob) timeLimit() time.Duration {
	limit := uint64(j.terms.Function.WithDefaults().Seconds) * min(j.pieces(), spec.MaxGroupDocs)
	return time.Duration(cmp.Or(limit, builtInSeconds)) * time.Second
}

// mostPieces is as many as a group is believed to have.
func (j *liveJob) mostPieces() uint64 {
	return farOff * max(1, j.terms.Documents/uint64(j.terms.Groups))
}

// freshCards is how many the whole job has.
func (j *liveJob) freshCards() uint64 { return uint64(j.terms.Groups) * uint64(j.terms.Quorum()) }

// combineReads is how many owners read a group to combine it, if any do.
func (j *liveJob) combineReads() int { return j.terms.ReadsPerGroup() - j.terms.Quorum() }

// Limit is the most that an owner is dealt once the whole job is stored.
func (j *liveJob) Limit() uint32 { return cmp.Or(j.note.UploadLimit, j.JobView.Limit()) }

// scaleLimit gives the kernel the stored groups' share of the limit. So two owners who are merged are within the cap's share
// of those, also if the rest never comes. It runs before any turn that could know of new groups.
func (j *liveJob) scaleLimit() {
	if j.note.UploadLimit == 0 {
		if !j.isPartlyStored() || j.Limit() == 0 {
			return
		}
		j.note.UploadLimit = j.Limit()
		j.saveNote()
	}
	share := uint32(uint64(j.note.UploadLimit) * uint64(j.Counts().Stored) / uint64(j.terms.Groups))
	switch {
	case j.JobView.Limit() != share && j.scaledTo != share+1:
		*j.commands, j.scaledTo = j.commands.SetLimit(j.order.ID, share), share+1
	case j.JobView.Limit() == share && j.uploaded():
		j.note.UploadLimit = 0
		j.saveNote()
	}
}

// leastReaders is how many different owners the rest of the job takes, whatever their room.
func (j *liveJob) leastReaders() int {
	if j.FreshLeft() > 0 {
		return j.terms.ReadsPerGroup()
	}
	return 1
}

func (j *liveJob) isPartlyStored() bool { return j.Counts().Stored > 0 && !j.uploaded() }

func (j *liveJob) uploaded() bool { return j.Counts().Stored == j.terms.Groups }

// unfinishedGroups counts those that have no verdict yet.
func (j *liveJob) unfinishedGroups() int {
	counts := j.Counts()
	return int(j.terms.Groups - counts.Skipped - counts.Accepted - counts.GivenUp)
}

func (j *liveJob) lacksInput(now Moment) bool { return now < j.refusedUntil && now >= j.flowingUntil }
