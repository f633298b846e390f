package control

import (
	"slices"
	"testing"

	"capline/internal/kernel/roster"
	"capline/internal/proto/job"
)

func TestAMergeThatHasReachedOnlySomeSlicesLowersNoExposure(t *testing.T) {
	type exposures = []job.Exposure
	// In each of two slices, enrollment 2 has read 10 groups, 5 has read 40, of which 4 are the same, and 7 has read 3.
	apart := exposures{{Owner: 2, Groups: 10}, {Owner: 5, Groups: 40}, {Owner: 7, Groups: 3}}
	joined := exposures{{Owner: 2, Groups: 46}, {Owner: 7, Groups: 3}}
	var unmerged, merged roster.Roster
	merged.Merge(roster.Merge{2, 5})
	for name, c := range map[string]struct {
		owners              *roster.Roster
		first, second, want exposures
	}{
		"before it":          {&unmerged, apart, apart, exposures{{Owner: 2, Groups: 20}, {Owner: 5, Groups: 80}, {Owner: 7, Groups: 6}}},
		"in neither":         {&merged, apart, apart, exposures{{Owner: 2, Groups: 80}, {Owner: 7, Groups: 6}}},
		"in only the first":  {&merged, joined, apart, exposures{{Owner: 2, Groups: 86}, {Owner: 7, Groups: 6}}},
		"in only the second": {&merged, apart, joined, exposures{{Owner: 2, Groups: 86}, {Owner: 7, Groups: 6}}},
		"in both":            {&merged, joined, joined, exposures{{Owner: 2, Groups: 92}, {Owner: 7, Groups: 6}}},
	} {
		var parts []exposed
		for _, slice := range []exposures{c.first, c.second} {
			parts = append(parts, exposed{latest: finding{Exposures: tallyOf(slices.Values(slice))}})
		}
		if got := sumExposures(parts, c.owners); !slices.Equal(got, c.want) {
			t.Errorf("%s, the sums are %v, and not %v", name, got, c.want)
		}
	}
}
