package deck_test

import (
	"slices"
	"testing"

	"capline/internal/kernel/deck"
	"capline/internal/proto/ident"
)

// Enrollments are one owner if they end in the same two digits.
func newDrum(size int, tickets ...uint32) *deck.Drum[uint32] {
	d := deck.NewDrum(ident.Hash{1}, deck.TicketStream, func(e uint32) uint32 { return e % 100 })
	d.Resize(size)
	d.Refill(tickets)
	return d
}

func TestADrumKeepsOneTicketForEachOfTheLastOwners(t *testing.T) {
	if got := newDrum(3, 1, 2, 102, 2, 3, 70, 101, 3).Tickets(); !slices.Equal(got, []uint32{3, 70, 101}) {
		t.Errorf("it holds %v", got)
	}
}

func TestEveryOrderOfThoseWhoMayWinIsAsLikely(t *testing.T) {
	const lots = 24_000
	d, seen := newDrum(9, 1, 2, 3, 4, 5, 6, 7, 8), map[[4]uint32]float64{}
	for range lots {
		seen[[4]uint32(d.Name(9, func(e uint32) bool { return e%2 == 0 }))]++
	}
	var chiSquared float64
	for _, n := range seen {
		chiSquared += (n - lots/24) * (n - lots/24) / (lots / 24)
	}
	// With 23 degrees of freedom, one seed in a thousand passes 50.
	if len(seen) != 24 || chiSquared > 50 {
		t.Errorf("%d orders came up, with a chi-squared of %.0f", len(seen), chiSquared)
	}
}
