package directory

import (
	"capline/internal/kernel/roster"
	"capline/internal/proto/ident"
)

func (s *tallies) addOutvoted(tally Tally) {
	for e, count := range tally.All {
		if s.account(Owner, e) != nil {
			s.Outvoted = roster.Grow(s.Outvoted, e)
			s.Outvoted[e] += count
		}
	}
}

// OutvotedOf is how many of an enrollment's results, of those that ResultsOf counts, differed from the accepted ones.
func (s *tallies) OutvotedOf(e ident.Enrollment) uint64 {
	if int(e) < len(s.Outvoted) {
		return min(s.Outvoted[e], s.ResultsOf(e))
	}
	return 0
}
