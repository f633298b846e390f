package jobdir

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"capline/internal/base/must"
)

func TestASorterGivesEachPlaceItsLastEntryWhateverTheirSizesAndOrder(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for _, groups := range []uint32{1, leastBucketPlaces, 3*leastBucketPlaces + 7} {
		s, want := must.Get(newSorter(t.TempDir(), groups)), make([][]byte, groups)
		defer s.Discard()
		for range groups {
			place, size := dice.Uint32N(groups), []int{0, 1, 30, inlineBytes, inlineBytes + 1, 3000}[dice.IntN(6)]
			want[place] = bytes.Repeat([]byte{byte(dice.Uint32())}, size)
			must.Get(0, s.put(place, want[place]))
		}
		must.Get(0, s.turn())
		var entry []byte
		for n := range groups + 10 {
			place := n
			if n >= groups {
				place = dice.Uint32N(groups)
			}
			if entry = must.Get(s.Get(entry, place)); !bytes.Equal(entry, want[place]) {
				t.Fatalf("place %d of %d has %d bytes, and was given %d", place, groups, len(entry), len(want[place]))
			}
		}
	}
}
