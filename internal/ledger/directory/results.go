package directory

import (
	"capline/internal/base/codec"
	"capline/internal/kernel/roster"
	"capline/internal/proto/ident"
)

// A Tally says how many results each enrollment reported for one job.
type Tally []byte

// TallyOf packs counts that are indexed by enrollment.
func TallyOf(counts []uint64) (tally Tally) {
	last := 0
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
		if e += codec.Uint[uint32](&r); !yield(e, codec.Uint[uint64](&r)) {
			return
		}
	}
}

func (s *State) addResults(tally Tally) {
	s.countResults(tally, func(had, more uint64) uint64 { return had + more })
}

// inheritResults takes the greater counts, since each life began with all that those before it had saved.
func (s *State) inheritResults(totals Tally) {
	s.countResults(totals, func(had, saved uint64) uint64 { return max(had, saved) })
}

func (s *State) countResults(tally Tally, combine func(had, given uint64) uint64) {
	for e, count := range tally.All {
		if s.account(Owner, e) != nil {
			s.Results = roster.Grow(s.Results, e)
			s.Results[e] = combine(s.Results[e], count)
		}
	}
}

// ResultsOf is how many results an enrollment reported in the jobs that have been archived, even those since deleted.
func (s *State) ResultsOf(e ident.Enrollment) uint64 {
	if int(e) < len(s.Results) {
		return s.Results[e]
	}
	return 0
}
