package directory

import (
	"slices"

	"capline/internal/kernel/roster"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// MergesWithin returns the first of some merges that fit in about so many bytes, and at least one.
func MergesWithin(merges []roster.Merge, bytes int) []roster.Merge {
	for n, merge := range merges {
		if bytes -= mergedBytes * len(merge); bytes < 0 {
			return merges[:n+1]
		}
	}
	return merges
}

// MeetRequirement tells, for each of some merges, whether a run takes the owner that it made to have the tags that the run requires.
// It answers for at least one, and stops once it has looked at so many merges and cleared jobs.
func (s *mergeTable) MeetRequirement(merges []roster.Merge, run ident.Job, required job.Tags, effort int) (meet []bool) {
	const perMerge = 100
	for _, merge := range merges {
		key := job.MergeKey(merge)
		meet = append(meet, s.MergeTags[key].HasAll(required) || slices.Contains(s.MergeCleared[key], run))
		if effort -= perMerge + len(s.MergeCleared[key]); effort <= 0 {
			break
		}
	}
	return meet
}
