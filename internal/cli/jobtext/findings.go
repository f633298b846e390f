package jobtext

import (
	"strings"

	"capline/internal/base/words"
	"capline/internal/proto/api"
	"capline/internal/proto/job"
)

// InRuns ends the count of a forbidden reader's groups with the runs that it covers, if the documents have had several.
func InRuns(o job.Overrun) string {
	ids := make([]string, len(o.Runs))
	for i, run := range o.Runs {
		ids[i] = "job " + words.ShortID(run)
	}
	if len(ids) == 0 {
		return ""
	}
	return " against the terms of " + strings.Join(ids, " and ")
}

// PastLimit says what becomes of an owner who has read more than a job's limit.
func PastLimit(s api.JobStatus) string {
	switch {
	case s.LatestLimit > 0:
		return "is dealt up to " + words.Count(s.LatestLimit, "group") + " by the later run that is under way"
	case s.Runs > 1:
		return "gets nothing more from this run"
	}
	return "gets nothing more"
}
