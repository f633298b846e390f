package job

import (
	"fmt"
	"slices"

	"capline/internal/proto/ident"
)

// Status returns the job as its customer sees it.
func (j *Job) Status() Status {
	s := Status{
		State: j.State(), Notice: j.notice,
		Limit: j.limit, Lifted: j.limit > j.terms().firstLimit(),
		Accepted: j.acceptedGroups, Failed: j.failedGroups,
		Combines: uint32(j.combineTasks.Len()), CombinesAccepted: j.acceptedCombines,
		Grants: j.grants, Reads: uint64(j.reads), Owners: j.readers, LargestExposure: j.largestExposure,
		Overruns: slices.Clone(j.overruns), Dependent: j.doubtedAs(rechecking), Disputed: j.doubtedAs(disputed),
		OpenedMs: j.openedMs, EndedMs: j.endedMs,
	}
	switch {
	case s.State == Held:
		s.Hold = j.hold()
		s.Reason = j.holdReason(len(s.Disputed))
		if s.Hold == HoldOwners {
			s.OwnersMissing = j.shortage.Missing
		}
	case s.State == Cancelled:
		s.Reason = j.cancelReason
	case j.health.GivenUp > 0:
		s.Reason = fmt.Sprintf("%d tasks were given up: %v", j.health.GivenUp, commonest(j.health.GivenUpCauses))
	}
	return s
}

func (j *Job) holdReason(disputes int) string {
	switch j.hold() {
	case HoldOverrun:
		overrun := j.newOverrun()
		return fmt.Sprintf("a merge showed that one owner has read %d groups, which is over the cap of %d; cancel the job, or resume it without that owner",
			len(overrun.Groups), j.terms().Cap)
	case HoldDisputed:
		return fmt.Sprintf("after a merge, independent owners did not confirm %d accepted results; cancel the job, or resume it with those marked as disputed", disputes)
	case HoldFailing:
		return j.failing + "; cancel the job and fix the function, or resume it to go on regardless"
	}
	if j.health.Failures > 0 {
		return fmt.Sprintf("%s (%d attempts have failed: %v)", j.shortage.Reason, j.health.Failures, commonest(j.health.Causes))
	}
	return j.shortage.Reason
}

func (j *Job) doubtedAs(v verdict) []ident.Task {
	var tasks []ident.Task
	for _, id := range j.doubted {
		if j.task(id).verdict == v {
			tasks = append(tasks, id)
		}
	}
	slices.Sort(tasks)
	return slices.Compact(tasks)
}
