package kernel

import (
	"iter"
	"slices"

	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// Everything here only reads. What it returns must not be changed.

// Order returns the job as it was submitted.
func (j *Job) Order() *job.Order { return j.order }

// Number is the job's name within its shard.
func (j *Job) Number() uint32 { return j.number }

// Ended reports whether the job is finished or cancelled.
func (j *Job) Ended() bool { return j.ended != 0 }

// Cancelled reports whether the job was cancelled, and the reason that came with that.
func (j *Job) Cancelled() (bool, string) { return j.ended == cancelled, string(j.reason) }

// Note returns what the policy last left with the job.
func (j *Job) Note() []byte { return j.note }

// Counts sums the job up.
func (j *Job) Counts() *Counts { return &j.counts }

// Transcript returns the job's closed records, which never change.
func (j *Job) Transcript() [][]byte { return j.transcript.Records() }

// OpenRecord returns the events that follow those. The caller must not change or keep it.
func (j *Job) OpenRecord() []byte { return j.transcript.OpenRecord() }

// Window returns how many fresh cards are kept, and the first group that has not been given its own.
func (j *Job) Window() (cards, frontier uint32) { return j.window, j.frontier }

// FreshLeft is how many fresh cards are yet to be drawn, in the window and beyond it.
func (j *Job) FreshLeft() int {
	beyond := j.terms().Groups - j.frontier - (j.counts.Skipped - j.passed)
	return j.fresh.Len() + int(beyond)*j.terms().Quorum()
}

// MergeCount is how many of the directory's merges the job has applied.
func (j *Job) MergeCount() int { return j.merges }

// Findings counts the job's overruns and disputes so far.
func (j *Job) Findings() uint32 { return j.findings }

// Overruns lists the owners whom merges showed to be over the cap, or forbidden.
func (j *Job) Overruns() (overruns []job.Overrun) {
	for _, o := range j.overruns {
		o.Enrollments, o.Groups = slices.Clone(o.Enrollments), slices.Clone(o.Groups)
		overruns = append(overruns, o)
	}
	// Those who are over only the share of an upload that broke off hold nothing, so they are not on record.
	if most := j.capInForce(); most < j.terms().Cap && !j.isSlice() {
		overruns = append(overruns, slices.DeleteFunc(j.overrunsAbove(most), func(o job.Overrun) bool { return j.overCap(o.Owner) })...)
	}
	return overruns
}

func (j *Job) capInForce() uint32 {
	return j.terms().CapInForce(j.Ended() && !job.EndedByRestore(string(j.reason)), j.counts.Stored)
}

// Doubted lists the tasks that a merge has left Rechecking, or Disputed.
func (j *Job) Doubted(as Verdict) (tasks []ident.Task) {
	for _, id := range j.doubted {
		if j.peek(id).verdict == as {
			tasks = append(tasks, id)
		}
	}
	slices.Sort(tasks)
	return slices.Compact(tasks)
}

// Exposures yields every owner that has read anything, and how many groups.
func (j *Job) Exposures() iter.Seq[job.Exposure] {
	return func(yield func(job.Exposure) bool) {
		for owner, groups := range j.accounts.All() {
			if !yield(job.Exposure{Owner: owner, Groups: groups}) {
				return
			}
		}
	}
}

// Overgrowth is the memory that the job takes beyond its reservation.
func (j *Job) Overgrowth() int64 { return j.order.Overgrowth(j.counts.Grants, j.accounts.Span()) }

// Attempts is how many attempts the job has, of every kind.
func (j *Job) Attempts() int { return j.attempts.Len() }

// Attempt returns who was given which task's keys by the nth of them.
func (j *Job) Attempt(n int) (ident.Enrollment, ident.Task) {
	a := j.attempts.Peek(n)
	return a.enrollment(), a.task
}

// A Standing is how far one task has got.
type Standing struct {
	Verdict Verdict
	// Answer is the accepted one, if the task has a result.
	Answer Answer
	// Readers counts the cards that were drawn, Fresh those in the deck, and Extra those that go by lot.
	Readers, Fresh, Extra int
	// Lacking is the fewest further votes that could settle a task that needs work.
	Lacking int
}

// Verdict is where a task stands that the window has reached.
func (j *Job) Verdict(id ident.Task) Verdict { return j.peek(id).verdict }

// Standing describes a task that the window has reached.
func (j *Job) Standing(id ident.Task) Standing {
	t := j.peek(id)
	s := Standing{Verdict: t.verdict, Readers: int(t.readers), Fresh: int(t.fresh), Extra: int(t.extra)}
	if t.verdict.HasResult() {
		s.Answer = Answer(t.decided)
	}
	if t.verdict.NeedsWork() {
		s.Lacking = j.terms().Quorum()
		for _, a := range j.attemptsAt(id) {
			if a.live() && !a.unanswered() {
				s.Lacking = min(s.Lacking, max(1, j.votesLacking(id, Answer(a.state()))))
			}
		}
	}
	return s
}

// Pending yields the enrollments that have paid for a task and have yet to answer.
func (j *Job) Pending(id ident.Task) iter.Seq[ident.Enrollment] {
	return func(yield func(ident.Enrollment) bool) {
		for _, a := range j.attemptsAt(id) {
			if a.unanswered() && !yield(a.enrollment()) {
				return
			}
		}
	}
}
