package roll

import (
	"math/rand/v2"
	"slices"
	"testing"

	"capline/internal/customer/intake"
)

type rowsOfGroups [][]uint32

func (r rowsOfGroups) AppendDescriptors(dst []intake.Descriptor, group int) []intake.Descriptor {
	for _, row := range r[group] {
		dst = append(dst, intake.Descriptor{Row: row})
	}
	return dst
}

func TestAnOrderGivesEachDocumentOnceAsItStandsInTheInput(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		const count = 40
		rows := make([]uint32, count)
		for i := range rows {
			rows[i] = uint32(i)
		}
		want := slices.Clone(rows)
		for range dice.IntN(4) {
			i, k := dice.IntN(count), dice.IntN(count)
			rows[i], rows[k] = rows[k], rows[i]
		}
		var groups rowsOfGroups
		for len(rows) > 0 {
			size := min(len(rows), max(1, dice.IntN(4)))
			groups, rows = append(groups, rows[:size]), rows[size:]
		}
		var got []uint32
		order := NewOrder[int](groups, 0, len(groups))
		for number := range groups {
			_ = order.Add(number, number, func(group, document int) error { // It has only visit's errors.
				got = append(got, groups[group][document])
				return nil
			})
		}
		if !slices.Equal(got, want) {
			t.Fatalf("groups %v came as %v", groups, got)
		}
	}
}
