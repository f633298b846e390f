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

func (s *State) addResults(tally Tally) {
	r := codec.NewReader(tally)
	for e := uint32(0); r.More(); {
		e += codec.Uint[uint32](&r)
		if count := codec.Uint[uint64](&r); s.account(Owner, e) != nil {
			s.Results = roster.Grow(s.Results, e)
			s.Results[e] += count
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
