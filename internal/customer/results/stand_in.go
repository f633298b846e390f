package results

import (
	"fmt"
	"slices"

	"capline/internal/base/words"
	"capline/internal/customer/jobdir"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// If the blob store has lost a job's results, Finish makes rows that stand in for them.
// The operator may yet put the results back, and those were there first, so such a row gives way to them.

// IsLoss reports whether the cluster has failed to read a job for want of what it had stored.
func IsLoss(err error) bool { return api.CodeOf(err) == api.Damaged }

// doWithout returns nil if a read of a job's rows may go on after the cluster's answer. Rows that were never made must not pass for pending.
func (rd *Reader) doWithout(j *jobdir.Job, answer error) error {
	if !IsLoss(answer) {
		return answer
	} else if rd.finishing == j.ID() || j.Local().HasStandIns() {
		return nil
	}
	return fmt.Errorf("%w. Otherwise `capline finish %s` makes the rows on this machine", answer, words.ShortID(j.ID()))
}

// doubtRivals takes a rerun's outcome. If that had a result before the stand-ins were made, a document had the lost row if that
// was sound, and the rerun's if its group had failed or never run. Only the lost results tell which.
func (o *outcome) doubtRivals(rerun ident.Job, earlier []row) {
	for i, r := range earlier[:min(len(earlier), len(o.rows))] {
		isRival := r.by != nil && r.by.standsIn && slices.Contains(r.by.behind, rerun) && o.rows[i].isSound()
		if isRival && (r.state == Uncertain || r.isSound() && !isSameRecord(r.Record, o.rows[i].Record)) {
			o.rows[i] = row{Record: r.Record, state: Uncertain, by: r.by}
		}
	}
}

// awaitsLostResults reports whether rows that are made for the group now are stand-ins, for its own run's or for an earlier one's.
func (o outcome) awaitsLostResults() bool {
	return o.lost || slices.ContainsFunc(o.rows, func(r row) bool { return r.state == Uncertain })
}

// errStandInsDiffer keeps a document that had a sound label from getting another.
var errStandInsDiffer = api.Errorf(api.Refused, "the blob store has lost the job's results, and only the job's own function can make the same rows again: "+
	"finish it with that first, and then give the other for the documents that still lack a label")
