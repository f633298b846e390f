package directory

import (
	"cmp"
	"math"
	"slices"

	"capline/internal/kernel/roster"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// A finding is a fact about the past, so a tag that an enrollment had when a job ended counts for that job in every later merge.
// Each merge keeps the list of the jobs that it so cleared, since archives take it anew at each reading, and must find the same.

// These keep a fact of the register within a log entry. Past them the oldest go, which errs toward a finding.
const mostFormerTags, mostCleared = 64, 20_000

// FormerTags are those that an enrollment had from one version until another.
type FormerTags struct {
	Tags  job.Tags `json:"tags"`
	From  uint64   `json:"from"`
	Until uint64   `json:"until"`
}

// end returns a version after which the job's record has no grant, or zero if none is known.
func (j *Job) end() uint64 { return cmp.Or(j.Ended, j.Dropped) }

// dealsUntil is end, or the last of all versions for a job that may be dealing still.
func (j *Job) dealsUntil() uint64 {
	if j.end() == 0 && j.Place == Live {
		return math.MaxUint64
	}
	return j.end()
}

// beforeAnyTag is the end of a job whose fuller record a restore has found, with no word of when that was made.
const beforeAnyTag = 1

// inheritEnd goes with a record that takes the place of the directory's.
func (j *Job) inheritEnd(fact *JobFact) {
	if fact.Ended > 0 || j.Ended > 0 {
		j.Ended = max(fact.Ended, beforeAnyTag)
	}
}

// lastEndWithTags is the latest version at which a job that requires tags has ended, or may turn out to have.
func (s *tagTable) lastEndWithTags() (last uint64) {
	for i := range s.Bindings {
		switch j := &s.Bindings[i]; {
		case j.Order.Terms.Readers.Require == "":
		case j.Place == Live:
			return math.MaxUint64
		case j.Ended > 0 && LifeOf(j.Ended) < s.Life: // A restore may have cut it short.
			last = max(last, endOfLife(j.Ended))
		default:
			last = max(last, j.end())
		}
	}
	return last
}

// retireTags comes before an account's tags are set. It remembers the present ones if a job may have ended under them.
func (a *Account) retireTags(until uint64, lastEnd func() uint64) {
	if a.Tags == "" || lastEnd() < a.Tagged {
		return
	}
	earlier, latest := a.Former, FormerTags{a.Tags, a.Tagged, until}
	if last := len(earlier) - 1; last >= 0 && earlier[last].Tags == a.Tags && earlier[last].Until == a.Tagged {
		earlier, latest.From = earlier[:last], earlier[last].From
	}
	a.Former = append(slices.Clone(earlier[max(0, len(earlier)+1-mostFormerTags):]), latest)
}

// tagsAt returns those that an account is known to have had at a version.
func (a *Account) tagsAt(version uint64) job.Tags {
	if version >= a.Tagged {
		return a.Tags
	}
	for _, former := range a.Former {
		if former.From <= version && version < former.Until {
			return former.Tags
		}
	}
	return ""
}

// lastHad returns the last version, up to a given one, at which an account may have had some tags.
func (a *Account) lastHad(tags job.Tags, upTo uint64) (last uint64) {
	if a.tagsAt(upTo).HasAll(tags) {
		return upTo
	}
	if len(a.Former) == mostFormerTags { // Earlier ones may be forgotten.
		last = a.Former[0].From
	}
	for _, former := range a.Former {
		if former.Until <= upTo && former.Tags.HasAll(tags) {
			last = former.Until - 1
		}
	}
	return min(last, upTo)
}

// endOfLife returns the highest version that the life of another could make.
func endOfLife(version uint64) uint64 { return version | (1<<lifeShift - 1) }

// TagsOfMerges returns a copy of what some merges left their owners, as it counts for the jobs that are wanted.
func (s *tagTable) TagsOfMerges(merges []roster.Merge, wanted func(*Job) bool) (tags job.MergeTags) {
	for _, merge := range merges {
		if own := s.MergeTags.Of(merge); own != "" {
			tags.Set(merge, own)
		}
		for _, j := range s.clearedBy(merge, wanted) {
			tags.SetIn(merge, j.Order.ID, j.Order.Terms.Readers.Require)
		}
	}
	return tags
}

func (s *tagTable) clearedBy(merge roster.Merge, wanted func(*Job) bool) (jobs []*Job) {
	if len(s.MergeCleared) == 0 {
		return nil
	}
	for _, id := range s.MergeCleared[job.MergeKey(merge)] {
		if j := s.job(id); j != nil && wanted(j) {
			jobs = append(jobs, j)
		}
	}
	return jobs
}

// onShardsAt picks the jobs that a shard may still have at a version.
func onShardsAt(version uint64) func(*Job) bool {
	return func(j *Job) bool { return j.Place == Live || j.Dropped > version }
}

// Requiring lists the jobs that require any of some tags, and are not known to have ended.
func (s *tagTable) Requiring(tags job.Tags) (jobs []ident.Job) {
	for j := range s.openJobs() {
		if j.Ended == 0 && j.Order.Terms.Readers.Require.Common(tags) != "" {
			jobs = append(jobs, j.Order.ID)
		}
	}
	return jobs
}

// noteEnd is for a job that deals no more, though its shard still has it.
func (s *tagTable) noteEnd(j *Job) {
	if j != nil && j.Place == Live && j.Ended == 0 && j.Order.Terms.Readers.Require != "" {
		j.Ended = s.Latest
	}
}
