package control_test

import (
	"fmt"
	"slices"

	"capline/internal/proto/api"
)

func aLongReplyComesWhole(s *site) {
	const merges, each = 12, 2000
	var all []string
	for i := range merges + each {
		all = append(all, fmt.Sprintf("%0200d", i))
	}
	s.invite(api.Owner, all...)
	// Each merge joins one more owner, and names others again, so that the list passes what a reply has in one piece.
	var want [][]string
	for first := range merges {
		names := all[first : first+each]
		s.check(errOf(s.operator.Merge(s.ctx, names...)))
		want = append(want, names)
	}
	got, err := s.operator.Merges(s.ctx)
	if s.check(err); !slices.EqualFunc(got, want, func(m api.MergeRecord, names []string) bool { return slices.Equal(m.Names, names) }) {
		s.t.Errorf("%d merges are listed, or their names differ", len(got))
	}
}
