package kernel1

import (
	"bytes"
	"crypto/sha256"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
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
// A failure is no vote and decides nothing, since it may be the machine's own.
func (j *Job) report(e ident.Enrollment, report *Report) {
	id := report.Task
	if !j.needsWork(id) {
		return
	}
	at, found := j.pendingAttempt(j.owner(e), id)
	if !found {
		return
	}
	if report.Failure != exchange.NoFailure {
		j.recordAttempt(transcript.Fail, e, id, uint32(report.Failure))
		return
	}
	vote := j.answerTo(id, report)
	j.setState(at, uint8(vote))
	j.recordAttempt(transcript.Report, e, id, uint32(vote))
	switch t := j.peek(id); {
	case j.votesLacking(id, vote) > 0:
	case t.verdict == Open:
		j.accept(id, vote, report.Sealed)
	case vote == Answer(t.decided):
		j.setVerdict(id, Accepted)
	default:
		j.dispute(id)
	}
	j.finishIfDone()
}

// answerTo returns the number of a result among the task's, and gives a new one the next.
func (j *Job) answerTo(id ident.Task, report *Report) Answer {
	var flag, standing Answer
	if report.Faulty {
		flag = faultyAnswer
	}
	if t := j.peek(id); t.verdict.HasResult() {
		if standing = Answer(t.decided); standing.Faulty() == report.Faulty && bytes.Equal(j.results.at(t.result), report.Sealed) {
			return standing
		}
	}
	sum := digestOf(report.Sealed, report.Faulty)
	for n := Answer(1); ; n++ {
		earlier, taken := j.digests[keyOf(id, n)]
		if !taken && n != standing&^faultyAnswer {
			j.digests[keyOf(id, n)] = sum
			return n | flag
		}
		if taken && earlier == sum {
			return n | flag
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

// accept is the only way for an entry to store a result. Its caller has seen that the task is open, which it never is again.
func (j *Job) accept(id ident.Task, answer Answer, sealed []byte) {
	j.keepResult(id, answer, sealed)
	delete(j.digests, keyOf(id, answer))
	j.record(transcript.Event{Kind: transcript.Accept, Task: id, Number: uint32(answer)})
	j.setVerdict(id, Accepted)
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
	if !j.needsWork(id) || why == exchange.NoFailure || why >= failureKinds {
		return
	}
	if j.peek(id).verdict == Rechecking {
		j.dispute(id)
		return
	}
	j.keepFailure(id, why)
	j.record(transcript.Event{Kind: transcript.GiveUp, Task: id, Number: uint32(why)})
	j.setVerdict(id, GivenUp)
	j.finishIfDone()
}

func (j *Job) keepFailure(id ident.Task, why exchange.Failure) {
	j.task(id).decided = uint8(why)
	if j.counts.Failures[why]++; !id.IsCombine() {
		j.counts.GivenUp++
	}
}

func (j *Job) setVerdict(id ident.Task, v Verdict) {
	t := j.task(id)
	if t.verdict.NeedsWork() {
		j.counts.Unsettled--
	}
	if t.verdict = v; v.NeedsWork() {
		j.counts.Unsettled++
	} else {
		j.withdrawAll(id)
	}
}
