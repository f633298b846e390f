package kernel1

import (
	"io"

	"capline/internal/base/image"
	"capline/internal/kernel/deck"
	"capline/internal/proto/ident"
	"capline/internal/proto/transcript"
)

// These are the formats of the kernel that came next.
const (
	nextSnapshotHeader    = "capline kernel 2\n"
	nextTranscriptVersion = 3
)

// HandOn notes in each transcript that the next rules apply from here, and returns the function that writes the shard
// as the next kernel's snapshot. Nothing may follow.
func (k *Kernel) HandOn() func(io.Writer) error {
	for _, j := range k.jobs {
		if j.record(transcript.Event{Kind: transcript.Open, Number: nextTranscriptVersion}); j.Ended() {
			j.transcript.CloseRecord()
		} else {
			j.voidPrompted()
		}
	}
	return k.captureAsNext()
}

// voidPrompted does for the merges so far what the next kernel does at each: an owner whom a combine has shown
// a group's result loses the attempt at that group which it has yet to answer.
func (j *Job) voidPrompted() {
	for at := range j.attempts.Len() {
		a := *j.attempts.Peek(at)
		if a.state() != pending || a.task.IsCombine() || !j.shard.roster.Merged(a.enrollment()) {
			continue
		}
		owner, covering := j.owner(a.enrollment()), j.peek(a.task).combine
		shown := covering != 0 && j.acquaintance(owner, ident.CombineTask(covering-1)) != stranger
		for _, other := range j.attemptsAt(a.task) {
			shown = shown || other.state() == glimpsed && j.owner(other.enrollment()) == owner
		}
		if shown {
			j.setState(at, void)
			j.recordAttempt(transcript.Void, a.enrollment(), a.task, 0)
		}
	}
}

// Alone returns the function that writes, as the next kernel's snapshot, a shard that has only this job.
func (j *Job) Alone() func(io.Writer) error {
	return (&Kernel{roster: j.shard.roster, jobs: []*Job{j}}).captureAsNext()
}

// captureAsNext leaves a task its further cards, which now wait for a lot, and gives a job no tickets.
// The jobs that were dropped are not known, but the directory opens none of them again.
func (k *Kernel) captureAsNext() func(io.Writer) error {
	none := 0
	return image.Capture(nextSnapshotHeader, func(im *image.Image) {
		k.visit(im, func(j *Job, im *image.Image) {
			j.visitWith(im, visitNextTask, j.decks[:1])
			for range 2 {
				deck.NewDrum[ident.Enrollment](ident.Hash{}, 0, nil).Visit(im)
			}
			image.Ints(im, &none, &none) // lots and rechecks
		})
		image.Int(im, &none) // dropped jobs
	})
}

func visitNextTask(im *image.Image, t *task) {
	image.Ints(im, &t.latest, &t.combine)
	image.Ints(im, &t.result[0], &t.result[1], &t.result[2])
	image.Ints(im, &t.readers, &t.fresh, &t.extra, &t.decided)
	image.Int(im, &t.verdict)
}
