package deck_test

import (
	"bytes"
	"slices"
	"testing"

	"capline/internal/base/image"
	"capline/internal/kernel/deck"
	"capline/internal/proto/ident"
)

func anyTask(ident.Task) bool { return true }

func drain(d *deck.Deck) (drawn []ident.Task) {
	for task, ok := d.Draw(anyTask); ok; task, ok = d.Draw(anyTask) {
		drawn = append(drawn, task)
	}
	return drawn
}

func ofGroups(seed ident.Hash, groups uint32, copies int) *deck.Deck {
	d := deck.New(seed, 'g')
	for at := range int(groups) * copies {
		d.Add(ident.GroupTask(uint32(at / copies)))
	}
	return d
}

func seedOf(n int) ident.Hash { return ident.Hash{byte(n), byte(n >> 8)} }

// Saved transcripts replay only while this holds. The order was worked out apart from this package, with OpenSSL's AES.
func TestTheOrderOfASeedNeverChanges(t *testing.T) {
	want := []ident.Task{2, 8, 0, 2, 4, 8, 6, 4, 6, 0}
	if drawn := drain(ofGroups(ident.Hash{1}, 5, 2)); !slices.Equal(drawn, want) {
		t.Fatalf("the order is %v", drawn)
	}
}

func TestEveryCardThatMayBeTakenIsEquallyLikely(t *testing.T) {
	// With one group in 100 allowed, half of the draws go on to search the whole deck.
	for _, every := range []uint32{1, 3, 100} {
		const allowed, trials = 5, 10_000
		var counts [allowed]float64
		for n := range trials {
			task, ok := ofGroups(seedOf(n), allowed*every, 2).Draw(func(task ident.Task) bool { return task.Index()%every == 0 })
			if !ok || task.Index()%every != 0 {
				t.Fatalf("drew %v, %v", task, ok)
			}
			counts[task.Index()/every]++
		}
		chiSquare := 0.0
		for _, count := range counts {
			const expected = trials / allowed
			chiSquare += (count - expected) * (count - expected) / expected
		}
		if chiSquare > 18.5 { // the 99.9th percentile for 4 degrees of freedom
			t.Errorf("with one group in %d allowed, the counts are %v", every, counts)
		}
	}
}

func TestADrawThatFindsNothingLeavesNoTrace(t *testing.T) {
	for _, groups := range []uint32{10, deck.SearchLimit} {
		asked, left := ofGroups(seedOf(1), groups, 2), ofGroups(seedOf(1), groups, 2)
		if _, ok := asked.Draw(func(ident.Task) bool { return false }); ok || !slices.Equal(drain(asked), drain(left)) {
			t.Errorf("a refusal changed the order of %d groups", groups)
		}
	}
}

// FuzzDeck holds a deck to a plain list of cards, and a copy of it that was saved and loaded to the same order.
func FuzzDeck(f *testing.F) {
	f.Add(uint8(3), []byte{1, 1, 0, 2, 2, 5, 4, 2})
	f.Add(uint8(200), []byte{1, 1, 4, 0, 2, 2, 7, 2, 6, 3})
	f.Fuzz(func(t *testing.T, groups uint8, steps []byte) {
		d := ofGroups(seedOf(1), uint32(groups), 2)
		cards := drain(ofGroups(seedOf(2), uint32(groups), 2))
		remove := func(task ident.Task) bool {
			at := slices.Index(cards, task)
			if at >= 0 {
				cards = slices.Delete(cards, at, at+1)
			}
			return at >= 0
		}
		for _, step := range steps {
			switch task := ident.GroupTask(uint32(step / 3)); {
			case step%3 == 0:
				d.Add(task)
				cards = append(cards, task)
			case step%3 == 1 && remove(task):
				d.Withdraw(task)
			case step%3 == 2:
				if drawn, ok := d.Draw(anyTask); ok && !remove(drawn) {
					t.Fatalf("drew %v, which has no card", drawn)
				}
			}
		}
		var saved bytes.Buffer
		loaded := ofGroups(seedOf(1), 0, 0)
		if image.Capture("", d.Visit)(&saved) != nil || image.Load(&saved, "", loaded.Visit) != nil || d.Len() != len(cards) {
			t.Fatalf("the deck does not load, or has %d cards for %d", d.Len(), len(cards))
		}
		rest := drain(d)
		if !slices.Equal(rest, drain(loaded)) || !slices.Equal(slices.Sorted(slices.Values(rest)), slices.Sorted(slices.Values(cards))) {
			t.Fatalf("the deck gave %v, and held %v", rest, cards)
		}
	})
}
