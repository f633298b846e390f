package policy

import (
	"slices"
	"testing"

	"capline/internal/proto/ident"
)

func TestOwnersWhoDoNotFitInTheListOfCallsHaveTheirTurn(t *testing.T) {
	lists, all := [][]ident.Enrollment{{1, 2, 3}, nil, {4}, {5, 6, 7}}, []ident.Enrollment{1, 2, 3, 4, 5, 6, 7}
	for room := 1; room <= 9; room++ {
		var called []ident.Enrollment
		for turn := range (len(all) + room - 1) / room {
			part := appendInTurn(nil, room, 5+turn, lists...)
			if len(part) != min(room, len(all)) {
				t.Errorf("with room for %d it calls %v", room, part)
			}
			called = append(called, part...)
		}
		if slices.Sort(called); !slices.Equal(slices.Compact(called), all) {
			t.Errorf("with room for %d it calls only %v", room, called)
		}
	}
}
