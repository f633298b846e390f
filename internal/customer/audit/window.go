package audit

import (
	"slices"

	"capline/internal/proto/transcript"
)

// Where a card comes from, by its number in the transcript.
const freshDeck, byLot = 0, 1

// maxReaders is the most cards that a task may ever have had drawn or waiting.
const maxReaders = 60

// A stock is how far the job has been stored, and how far it has been let into the deck of fresh groups.
type stock struct {
	packs            int
	stored, frontier uint32
	// width is how many fresh cards are kept, and narrowest the fewest that one was drawn from while more were to come.
	width, narrowest uint32
}

func (r *replay) setWindow(event transcript.Event) error {
	r.width = event.Number
	r.fillWindow()
	return nil
}

// store takes the manifest's next pack. A manifest that lists its packs' hashes stands for them all, as one.
func (r *replay) store(event transcript.Event) error {
	var next bool
	if packs := r.manifest.Packs; r.manifest.ListsHashes() {
		next = r.stored == 0 && event.Number == r.terms.Groups
	} else {
		next = r.packs < len(packs) && event.Number == packs[r.packs].Groups
	}
	if !next || r.manifest.Rerun != nil || len(event.List) != hashWords {
		return violation(Manifest, "a pack of %d groups was recorded, which is not the next that the manifest lists", event.Number)
	}
	r.packs++
	r.stored += event.Number
	r.fillWindow()
	return nil
}

// fillWindow has no entries of its own. It follows whatever widens the window, stores groups or takes a fresh card.
func (r *replay) fillWindow() {
	for ; r.frontier < r.stored && int64(r.decks[freshDeck].Len()) < int64(r.width); r.frontier++ {
		if t := &r.groups[r.frontier]; t.outcome != retired {
			r.addFresh(t, r.quorum)
		}
	}
}

func (r *replay) addFresh(t *task, cards int) {
	for range cards {
		t.cards++
		r.decks[freshDeck].Add(t.id)
	}
}

// wanted reports whether work on a task is wanted, and the window has come to it.
func (r *replay) wanted(t *task) bool {
	return t.needsWork(r.quorum) && (t.id.IsCombine() || t.id.Index() < r.frontier)
}

func (r *replay) mayHaveCard(t *task) bool {
	readers := t.readers()
	return r.wanted(t) && (readers > 0 || t.id.IsCombine()) && readers+int(t.cards+t.extra) < maxReaders
}

func (r *replay) withdraw(event transcript.Event, t *task) error {
	switch from := event.Number; {
	case from == freshDeck && t.cards > 0 && !t.needsWork(r.quorum):
		r.decks[freshDeck].Withdraw(t.id)
		t.cards--
		if t.cards == 0 {
			r.fillWindow()
		}
	case r.version > decksVersion && from == byLot && t.extra > 0:
		r.loseCard(t)
	case r.version == decksVersion && from == uint32(t.extraIn) && t.extra > 0:
		r.decks[from].Withdraw(t.id)
		t.extra--
	default:
		return violation(Procedure, "a card for %v was taken out of a deck that had none to spare", t)
	}
	return nil
}

func sameHash(list []uint32, hash [32]byte) bool {
	return slices.Equal(list, transcript.HashList(hash))
}

const hashWords = 8
