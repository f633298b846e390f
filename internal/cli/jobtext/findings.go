package jobtext

import (
	"slices"
	"strings"

	"capline/internal/base/words"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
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

// Why says which of the terms a forbidden reader breaks.
func Why(s api.JobStatus, o job.Overrun) string {
	readers := s.Terms.Readers
	if slices.ContainsFunc(o.Runs, func(run ident.Job) bool { return run != s.ID }) { // Each run keeps the terms of those before it.
		readers = readers.And(s.LatestReaders)
	}
	switch tags := readers.Require.List(); {
	case len(tags) == 0 || slices.ContainsFunc(o.Enrollments, readers.Exclude.Has):
		return "is excluded"
	case len(tags) == 1:
		return "lacks the required tag " + tags[0]
	}
	return "lacks one of the required tags " + readers.Require.String()
}

// Limit says how much an owner is dealt, and promises nothing that a higher limit would break.
func Limit(s api.JobStatus) string {
	text := words.Count(s.Limit, "group") + " dealt to an owner at most"
	if s.Lifted {
		text = words.Count(s.Limit, "group") + ", LIFTED above half the cap because the job could not finish otherwise"
	}
	if !s.State.Ended() && s.Limit < s.Terms.HighestLimit() {
		text += ", for now: it may rise to " + words.Number(s.Terms.HighestLimit())
	}
	if s.LargestExposure > s.Limit {
		text += "; an owner who has read more, under another limit or before a merge, " + PastLimit(s)
	}
	return text
}

// PastLimit says what becomes of an owner who has read more than a job's limit.
func PastLimit(s api.JobStatus) string {
	switch highest := s.Terms.HighestLimit(); {
	case s.LatestLimit > 0 && s.LatestLimit >= s.Terms.Cap:
		return "is dealt up to " + words.Count(s.LatestLimit, "group") + " by the later run that is under way"
	case s.LatestLimit > 0:
		return "is dealt up to " + words.Count(s.LatestLimit, "group") + " for now by the later run that is under way, and never more than the cap"
	case !s.State.Ended() && s.Limit < highest:
		return "is dealt more if the limit rises past what it has read, and that may rise to " + words.Count(highest, "group")
	}
	return "gets nothing more from this run"
}

// Doubts says what becomes of the results that a merge has left in doubt, unless [Choices] has the remedy.
func Doubts(s job.Status) string {
	switch {
	case !s.State.Ended():
		return "Other owners check them again while the job runs."
	case !HasRowsInDoubt(s):
		return "They are combines, on which no row rests, so nothing need be done."
	}
	return ""
}

// HasRowsInDoubt is InDoubt for groups alone.
func HasRowsInDoubt(s job.Status) bool {
	return slices.ContainsFunc(slices.Concat(s.Dependent, s.Disputed), func(task ident.Task) bool { return !task.IsCombine() })
}
