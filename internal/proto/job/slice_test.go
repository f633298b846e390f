package job

import (
	"math/rand/v2"
	"testing"

	"capline/internal/base/must"
	"capline/internal/proto/ident"
)

func TestACutSharesOutAtMostTheCapAndNeedsNoFurtherOwner(t *testing.T) {
	dice, large, inFull := rand.New(rand.NewPCG(1, 2)), 0, 0
	for range 5000 {
		groups := 1 + dice.Uint32N([]uint32{100, 10_000, MaxGroups}[dice.IntN(3)])
		share := []float64{0.005, 0.005, 0.1, 1}[dice.IntN(4)]
		terms := Terms{Groups: groups, Cap: must.Get(CapGroups(share, groups)), Checks: 1 + dice.Uint32N(2), Combine: dice.IntN(2) == 0, MergeMargin: dice.Uint32N(4)}
		cut := terms.Cut(8)
		var sum, shares uint32
		for _, own := range cut {
			slice := terms.OfSlice(own, 0)
			sum, shares = sum+own, shares+slice.Cap
			if slice.EnoughOwners(slice.HighestLimit()) > terms.EnoughOwners(terms.HighestLimit()) {
				t.Fatalf("a slice of %d groups needs more owners than %+v", own, terms)
			}
		}
		if len(cut) > 0 && (sum != groups || shares > terms.Cap) {
			t.Fatalf("%v cuts %+v into %d groups with shares of %d", cut, terms, sum, shares)
		}
		if groups > 4_000_000 {
			large++
			inFull += len(cut) / 8
		}
	}
	if inFull < large*8/10 {
		t.Errorf("only %d of %d large jobs got all their slices", inFull, large)
	}
}

func TestSlicesThatOverlapOrTakeMoreThanTheirShareAreRefused(t *testing.T) {
	id, whole := ident.Job{1}, Terms{Groups: 1200, Documents: 2400, Cap: 120, Checks: 1, Weight: 1}
	for name, spoil := range map[string]func([]Slice, []Terms){
		"":                func([]Slice, []Terms) {},
		"a larger share":  func(_ []Slice, terms []Terms) { terms[1].Cap++ },
		"an overlap":      func(slices []Slice, _ []Terms) { slices[2].First-- },
		"another cap":     func(slices []Slice, _ []Terms) { slices[1].Cap++ },
		"another job":     func(slices []Slice, _ []Terms) { slices[1].Job = ident.Job{2} },
		"other checks":    func(_ []Slice, terms []Terms) { terms[2].Checks++ },
		"a lost group":    func(_ []Slice, terms []Terms) { terms[2].Groups-- },
		"a lost document": func(_ []Slice, terms []Terms) { terms[0].Documents-- },
	} {
		var slices []Slice
		var terms []Terms
		cut := whole.Cut(3)
		for i, groups := range cut {
			slices, terms = append(slices, cut.Slice(id, whole, i)), append(terms, whole.OfSlice(groups, 2*uint64(groups)))
		}
		spoil(slices, terms)
		if err := CheckSlices(id, slices, terms); (err == nil) != (name == "") {
			t.Errorf("with %q the check gives %v", name, err)
		}
	}
}
