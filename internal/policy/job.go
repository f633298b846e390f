package policy

import (
	"time"

	"capline/internal/kernel"
	"capline/internal/proto/job"
	"capline/internal/proto/spec"
)

// A liveJob is what every rule may know of a job that has not ended: the kernel's record, its times, and the policy's note.
type liveJob struct {
	kernel.JobView
	pacing
	order job.Order
	terms *job.Terms
	// memoryMiB is what a machine needs for the function and a group of the usual size.
	memoryMiB    uint64
	dataID       spec.DataID
	note         job.Note
	notedSamples int
	// commands go into the next entry.
	commands *kernel.Commands
	// refusedUntil is set whenever a placer says that it cannot read the job, and flowingUntil whenever a result shows that one can.
	refusedUntil, flowingUntil Moment
	// over is set once the policy has seen the job end.
	over bool
}

func newLiveJob(view kernel.JobView, commands *kernel.Commands) *liveJob {
	j := &liveJob{JobView: view, order: view.Order(), note: job.ReadNote(view.Note()), commands: commands}
	j.terms, j.dataID = &j.order.Terms, j.order.Terms.Function.Data.ID()
	j.memoryMiB = (uint64(j.terms.Function.ModuleMemory()) + j.order.InputBytes/uint64(j.terms.Groups)) >> 20
	return j
}

func (j *liveJob) saveNote() { *j.commands = j.commands.SetNote(j.order.ID, j.note.Encode()) }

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

// freshCards is how many the whole job has.
func (j *liveJob) freshCards() uint64 { return uint64(j.terms.Groups) * uint64(j.terms.Quorum()) }

// combineReads is how many owners read a group to combine it, if any do.
func (j *liveJob) combineReads() int { return j.terms.ReadsPerGroup() - j.terms.Quorum() }

func (j *liveJob) uploaded() bool { return j.Counts().Stored == j.terms.Groups }

// unfinishedGroups counts those that have no verdict yet.
func (j *liveJob) unfinishedGroups() int {
	counts := j.Counts()
	return int(j.terms.Groups - counts.Skipped - counts.Accepted - counts.GivenUp)
}

func (j *liveJob) lacksInput(now Moment) bool { return now < j.refusedUntil && now >= j.flowingUntil }
