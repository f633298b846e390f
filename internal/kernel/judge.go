package kernel

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/transcript"
)

// A digest is half of the SHA-256 of a sealed result. To pass a lie as an honest owner's answer would take a second preimage.
type digest [16]byte

// An answerKey is a task above the number of one of its answers.
type answerKey uint64

func keyOf(id ident.Task, answer Answer) answerKey {
	return answerKey(id)<<8 | answerKey(answer&^faultyAnswer)
}

func digestOf(sealed []byte, faulty bool) digest {
	sum := sha256.Sum256(sealed)
	if faulty {
		return digest(sum[len(digest{}):])
	}
	return digest(sum[:])
}

// report takes a machine's word on a task. An owner's first result is its vote, whichever of its machines sends it.
// A failure is no vote and decides nothing, since it may be the machine's own. But it ends the owner's attempt:
// otherwise one machine could fail, to call a further reader, while its sibling waited to vote with that reader.
func (j *Job) report(e ident.Enrollment, report *Report) (vote Answer, accepted bool) {
	id := report.Task
	at, found := j.votingAttempt(e, id)
	if !found {
		return 0, false
	}
	if report.Failure != exchange.NoFailure {
		j.setState(at, failed)
		j.recordAttempt(transcript.Fail, e, id, uint32(report.Failure))
		return 0, false
	}
	vote, sum, isNew := j.findAnswer(report)
	if isNew {
		j.digests.Set(keyOf(id, vote), sum)
	}
	if j.setState(at, uint8(vote)); j.peek(id).verdict == Rechecking {
		place, _ := slices.BinarySearch(j.rechecks, at)
		j.rechecks = slices.Insert(j.rechecks, place, at)
	}
	j.recordAttempt(transcript.Report, e, id, uint32(vote))
	switch t := j.peek(id); {
	case j.votesLacking(id, vote) > 0:
	case t.verdict == Open:
		j.accept(vote, report)
		accepted = true
	case vote == Answer(t.decided):
		j.setVerdict(id, Accepted)
	default:
		j.dispute(id)
	}
	j.finishIfDone()
	return vote, accepted
}

// findAnswer returns the number of a result among its task's. A new one has the next, and comes with its digest.
func (j *Job) findAnswer(report *Report) (_ Answer, sum digest, isNew bool) {
	id := report.Task
	var flag, standing Answer
	if report.Faulty {
		flag = faultyAnswer
	}
	if t := j.peek(id); t.verdict.HasResult() {
		accepted, _ := j.resultOf(id)
		if standing = Answer(t.decided); standing.Faulty() == report.Faulty && bytes.Equal(accepted, report.Sealed) {
			return standing, sum, false
		}
	}
	sum = digestOf(report.Sealed, report.Faulty)
	for n := Answer(1); ; n++ {
		if earlier, taken := j.digests.Lookup(keyOf(id, n)); taken && earlier == sum || !taken && n != standing&^faultyAnswer {
			return n | flag, sum, !taken
		}
	}
}

// votesLacking is how many more owners must give an answer for it to stand.
// A failure takes one more than a label, since it is the cheaper lie: it needs no work.
func (j *Job) votesLacking(id ident.Task, answer Answer) int {
	lacking := j.terms().Quorum()
	if answer.Faulty() {
		lacking++
	}
	for _, a := range j.attemptsAt(id) {
		if a.state() == uint8(answer) {
			lacking--
		}
	}
	return lacking
}

// voters counts the different owners behind an answer, without trusting that each has only one attempt.
func (j *Job) voters(id ident.Task, answer Answer) int {
	owners := make([]ident.Enrollment, 0, MaxReaders)
	for _, a := range j.attemptsAt(id) {
		if owner := j.owner(a.enrollment()); a.state() == uint8(answer) && !slices.Contains(owners, owner) {
			owners = append(owners, owner)
		}
	}
	return len(owners)
}

// accept is the only way for an entry to store a result. Its caller has seen that the task is open, which it never is again.
func (j *Job) accept(answer Answer, report *Report) {
	id, sealed := report.Task, report.Sealed
	invariant[struct{ openTaskHasQuorum bool }](j.peek(id).verdict == Open && j.voters(id, answer) >= j.terms().Quorum())
	if j.isLarge(id) {
		invariant[struct{ largeResultHasLocation bool }](report.Location != job.Location{})
		sealed = slices.Concat(sealed, report.Location[:])
	}
	j.keepResult(id, answer, sealed)
	j.digests.Delete(keyOf(id, answer))
	j.record(transcript.Event{Kind: transcript.Accept, Task: id, Number: uint32(answer)})
	j.setVerdict(id, Accepted)
	j.countRecords(id)
}

func (j *Job) keepResult(id ident.Task, answer Answer, sealed []byte) {
	t := j.task(id)
	t.result, t.decided = j.results.add(sealed), uint8(answer)
	switch {
	case id.IsCombine():
		j.counts.CombinesAccepted++
	case answer.Faulty():
		j.counts.Faulty++
		fallthrough
	default:
		j.counts.Accepted++
	}
}

// dispute keeps a result's bytes, since the customer may have seen them, and stops the job until the customer knows.
func (j *Job) dispute(id ident.Task) {
	j.record(transcript.Event{Kind: transcript.Dispute, Task: id})
	j.setVerdict(id, Disputed)
	j.findings++
}

func (j *Job) giveUp(id ident.Task, why exchange.Failure) {
	if !j.needsWork(id) || why == exchange.NoFailure || why >= exchange.FailureKinds {
		return
	}
	defer j.changed(id)
	if j.peek(id).verdict == Rechecking {
		j.dispute(id)
		return
	}
	j.task(id).decided = uint8(why)
	j.counts.Failures[why]++
	if !id.IsCombine() {
		j.counts.GivenUp++
	}
	j.record(transcript.Event{Kind: transcript.GiveUp, Task: id, Number: uint32(why)})
	j.setVerdict(id, GivenUp)
	j.finishIfDone()
}

func (j *Job) setVerdict(id ident.Task, v Verdict) {
	t := j.task(id)
	invariant[struct{ verdictIsFinal bool }](v != Open && (t.verdict == Open || t.verdict.HasResult() && v.HasResult()))
	if t.verdict.NeedsWork() {
		j.counts.Unsettled--
	}
	if t.verdict = v; v.NeedsWork() {
		j.counts.Unsettled++
	} else {
		j.withdrawAll(id)
	}
}
