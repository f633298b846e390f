package kernel

import (
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// Of a large result the kernel has only an [exchange.Stub], which it judges as it does any result. Beside the one that is
// accepted it keeps where the records are. A report that would decide a task without saying that is not heard.

func (j *Job) isLarge(id ident.Task) bool { return j.terms().Function.Large && !id.IsCombine() }

// resultOf returns a task's accepted bytes, and the job.Location of a large result's records.
func (j *Job) resultOf(id ident.Task) (sealed, location []byte) {
	if sealed = j.results.at(j.peek(id).result); !j.isLarge(id) {
		return sealed, nil
	}
	end := len(sealed) - len(job.Location{})
	return sealed[:end:end], sealed[end:]
}

// inputOf returns what a combine is given of a group's result.
func (j *Job) inputOf(id ident.Task) []byte {
	sealed, location := j.resultOf(id)
	if location != nil {
		return exchange.Stub(sealed).Summary()
	}
	return sealed
}

// Lacking is how many more owners must give the report's result for its task to be accepted. It is false unless the task is open.
func (j *Job) Lacking(report *Report) (votes int, open bool) {
	if !j.needsWork(report.Task) || j.peek(report.Task).verdict != Open {
		return 0, false
	}
	answer, _, _ := j.findAnswer(report)
	return j.votesLacking(report.Task, answer), true
}

// lacksRecords reports whether a report would have a result accepted whose records are nowhere.
func (j *Job) lacksRecords(e ident.Enrollment, report *Report) bool {
	if !j.isLarge(report.Task) || report.Failure != exchange.NoFailure || report.Location != (job.Location{}) {
		return false
	}
	lacking, open := j.Lacking(report)
	return open && lacking <= 1 && j.Votes(e, report.Task)
}

// Votes reports whether a result from the enrollment's owner would count for a task now.
func (j *Job) Votes(e ident.Enrollment, id ident.Task) bool {
	_, votes := j.votingAttempt(e, id)
	return votes
}

func (j *Job) countRecords(id ident.Task) {
	if j.isLarge(id) && j.peek(id).verdict.HasResult() {
		stub, _ := j.resultOf(id)
		_, length := exchange.Stub(stub).Records()
		j.storedBytes += int64(length)
	}
}

// StoredBytes is what the accepted results take in the blob store.
func (j *Job) StoredBytes() int64 { return j.storedBytes }
