package results

import (
	"fmt"

	"capline/internal/base/words"
	"capline/internal/customer/jobdir"
	"capline/internal/proto/api"
)

// If the blob store has lost a job's results, Finish makes rows that stand in for them.
// The operator may yet put the results back, and those were there first, so such a row gives way to any sound one.

// IsLoss reports whether the cluster has failed to read a job for want of what it had stored.
func IsLoss(err error) bool { return api.CodeOf(err) == api.Damaged }

// doWithout returns nil if a read of a job's rows may go on after the cluster's answer. Rows that were never made must not pass for pending.
func (rd *Reader) doWithout(j *jobdir.Job, answer error) error {
	if !IsLoss(answer) {
		return answer
	} else if rd.finishing == j.ID() || j.HasStandIns() {
		return nil
	}
	return fmt.Errorf("%w. Otherwise `capline finish %s` makes the rows on this machine", answer, words.ShortID(j.ID()))
}

// errStandInsDiffer keeps a document that had a sound label from getting another.
var errStandInsDiffer = api.Errorf(api.Refused, "the blob store has lost the job's results, and only the job's own function can make the same rows again: "+
	"finish it with that first, and then give the other for the documents that still lack a label")
