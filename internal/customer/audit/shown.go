package audit

import (
	"iter"
	"slices"

	"capline/internal/proto/api"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// These compare what the cluster shows the customer with the transcript. Both are read after the transcript,
// so they may be ahead of it, by a merge or while the job runs, but never behind.

func (report *Report) compareStatus(shown job.Status) error {
	report.sawStatus = true
	if job.EndedByRestore(shown.Reason) && !report.restored {
		report.noteRestored()
	}
	switch {
	case shown.Terms != report.Terms:
		return violation(Results, "the job's status shows other terms than its manifest")
	case report.State.Ended() && shown.State != report.State:
		return violation(Results, "the job is shown as %s, and its record says %s", shown.State, report.State)
	case shown.LargestExposure < report.LargestExposure():
		return violation(Results, "the largest exposure is shown as %d groups, and the recount gives %d", shown.LargestExposure, report.LargestExposure())
	case len(job.Forbidden(shown.Overruns)) == 0 && report.forbiddenHere:
		return violation(Results, "the job's status does not show that an owner has read who may not")
	case len(shown.Overruns) == 0 && len(job.OverCap(report.overWholeCap())) > 0: // Earlier releases show no other.
		return violation(Results, "the job's status does not show that an owner is over the cap")
	}
	return nil
}

func (report *Report) compareSlices(shown []api.SliceStatus) error {
	isSame := func(a api.SliceStatus, b Slice) bool { return Slice{a.ID, a.First, a.Groups, a.Cap} == b }
	if !slices.EqualFunc(shown, report.Slices, isSame) {
		return violation(Results, "the job's status shows other slices than its manifests")
	}
	return nil
}

// noteRestored goes by the whole cap, since the record ends at the backup, and the upload may not have.
func (report *Report) noteRestored() {
	report.restored, report.Incomplete, report.Overruns = true, true, report.overWholeCap()
	report.Verdict = report.verdict()
}

func (report *Report) overWholeCap() []job.Overrun {
	return slices.DeleteFunc(slices.Clone(report.Overruns), func(o job.Overrun) bool { return !o.Forbidden && !report.passesWholeCap(o) })
}

func (report *Report) passesWholeCap(o job.Overrun) bool {
	return len(o.Groups) > int(report.Terms.Cap)
}

// compareResults goes through the settled tasks of one kind, which come in order.
func (r *replay) compareResults(nth func(uint32) ident.Task, shown iter.Seq2[job.Result, error]) error {
	var next uint32
	for result, err := range shown {
		if err != nil {
			return err
		}
		at := result.Task.Index()
		if at < next || result.Task != nth(at) {
			return violation(Results, "the result of task %v is shown twice or out of order", result.Task)
		}
		if err := r.noneSettled(nth, next, at); err != nil {
			return err
		}
		if err := r.compareResult(result); err != nil {
			return err
		}
		next = at + 1
	}
	return r.noneSettled(nth, next, 1<<31) // past any task's number
}

func (r *replay) noneSettled(nth func(uint32) ident.Task, from, until uint32) error {
	for n := from; n < until && r.task(nth(n)) != nil; n++ {
		if t := r.task(nth(n)); t.outcome != undecided && t.outcome != retired {
			return violation(Results, "%v was settled, and its outcome is not shown", t)
		}
	}
	return nil
}

func (r *replay) compareResult(shown job.Result) error {
	t, running := r.task(shown.Task), !r.state.Ended()
	var same bool
	switch {
	case t == nil:
		same = running && shown.Task.IsCombine()
	case t.id.IsCombine() && !slices.Equal(shown.Inputs, r.groupsUnder(t)):
	case t.outcome == undecided:
		same = running
	case t.outcome == givenUp:
		same = shown.Failure == exchange.Failure(t.result)
	case t.outcome != retired:
		same = shown.Failure == exchange.NoFailure && (shown.Disputed || t.outcome == accepted)
	}
	if !same {
		return violation(Results, "the outcome shown for task %v is not the recorded one", shown.Task)
	}
	return nil
}
