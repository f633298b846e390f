package directory

import (
	"cmp"
	"iter"
	"slices"

	"capline/internal/base/codec"
	"capline/internal/kernel/roster"
	"capline/internal/proto/ident"
)

// tallies count each enrollment's results in the jobs that have ended.
type tallies struct {
	talliesUses

	// Results is by enrollment: see ResultsOf.
	Results []uint64
	// Outvoted is too: see OutvotedOf.
	Outvoted []uint64
	// Tallied is the last version that added to the Results.
	Tallied uint64
}

// A Tally says how many results each enrollment reported for one job.
type Tally []byte

// TallyOf packs counts that are indexed by enrollment.
func TallyOf(counts []uint64) Tally { return PackTally(slices.All(counts)) }

// PackTally takes enrollments in order.
func PackTally[E ~int | ~uint32, C uint32 | uint64](counts iter.Seq2[E, C]) (tally Tally) {
	var last E
	for e, count := range counts {
		if count > 0 {
			tally, last = codec.AppendUint(codec.AppendUint(tally, uint32(e-last)), count), e
		}
	}
	return tally
}

// All yields each enrollment's count.
func (t Tally) All(yield func(e uint32, count uint64) bool) {
	r := codec.NewReader(t)
	for e := uint32(0); r.More(); {
		e += codec.Uint[uint32](&r)
		if !yield(e, codec.Uint[uint64](&r)) {
			return
		}
	}
}

// A Credit is the part of a job's work that an earlier life has counted. A job deals nothing after a restore, so its
// copies are all beginnings of one history, and each owner's true count is its greatest in any of them.
type Credit struct {
	Tally Tally `json:"tally,omitempty"`
	// Whole tells that the copy which was counted is lost, so that no other may add to it.
	Whole bool `json:"whole,omitempty"`
}

// join returns the credit for both copies. Either may be nil.
func (c *Credit) join(other *Credit) *Credit {
	switch {
	case c == nil || other == nil:
		return cmp.Or(c, other)
	case c.Whole || other.Whole:
		return &Credit{Whole: true}
	}
	return &Credit{Tally: TallyOf(other.Tally.Raise(c.Tally.Raise(nil)))}
}

// Raise returns counts, which are by enrollment, with each at least the tally's.
func (t Tally) Raise(counts []uint64) []uint64 {
	for e, count := range t.All {
		counts = roster.Grow(counts, e)
		counts[e] = max(counts[e], count)
	}
	return counts
}

// addResults counts what a copy of a job has beyond the job's credit.
func (s *tallies) addResults(j *Job, tally Tally) {
	var credited []uint64
	if j.Credited != nil {
		if j.Credited.Whole {
			return // That credit stays, since no archive could show it to a later restore.
		}
		credited, j.Credited = j.Credited.Tally.Raise(nil), nil
	}
	for e, count := range tally.All {
		if int(e) < len(credited) {
			count -= min(count, credited[e])
		}
		s.raiseResults(e, s.ResultsOf(ident.Enrollment(e))+count)
	}
}

// inheritResults takes the greater counts, since each life began with all that those before it had saved.
func (s *tallies) inheritResults(totals Tally) {
	for e, total := range totals.All {
		s.raiseResults(e, total)
	}
}

func (s *tallies) raiseResults(e uint32, total uint64) {
	if s.account(Owner, e) != nil && total > s.ResultsOf(ident.Enrollment(e)) {
		s.Results = roster.Grow(s.Results, e)
		s.Results[e] = total
		s.touch(&s.recent.results, int(e))
	}
}

// resultsAfter has at least the totals that changed after a version.
func (s *tallies) resultsAfter(version uint64) Tally {
	if version > 0 && s.Tallied <= version {
		return nil
	}
	return PackTally(func(yield func(int, uint64) bool) {
		s.recent.results.after(version, len(s.Results))(func(e int) bool { return yield(e, s.Results[e]) })
	})
}

// ResultsOf is how many results an enrollment reported in the jobs that have been archived, even those since deleted.
func (s *tallies) ResultsOf(e ident.Enrollment) uint64 {
	if int(e) < len(s.Results) {
		return s.Results[e]
	}
	return 0
}
