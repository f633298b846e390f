package audit

import (
	"cmp"

	"capline/internal/proto/ident"
	"capline/internal/proto/transcript"
)

// These are the rules of version 2, as far as they differ. Release 59ac79b wrote that version.
// It drew further cards from decks, for owners whom it chose off the record.

const (
	decksVersion = 2
	// The decks between the fresh one and this hold further cards of groups.
	combineDeck = 3
	deckCount   = 4
)

var decksHandlers = func() handlers {
	h := current
	for kind := transcript.Card; kind < transcript.Kinds; kind++ {
		h[kind].ofJob, h[kind].ofTask = nil, nil
	}
	h[transcript.AddCard].ofTask, h[transcript.AddCard].cause = (*replay).addCard, true
	return h
}()

func (r *replay) follow(version uint32) {
	r.version, r.handlers = version, &current
	if version == decksVersion {
		r.handlers = &decksHandlers
	}
}

// leaveDecks leaves each task its further cards, which now wait for a lot.
func (r *replay) leaveDecks() error {
	if err := r.endStep(); err != nil {
		return err
	}
	r.follow(transcript.Version)
	r.counts.UpgradedAt = cmp.Or(r.counts.UpgradedAt, r.counts.Entries)
	return nil
}

func (r *replay) addCard(event transcript.Event, t *task) error {
	in := event.Number
	rightDeck := in > freshDeck && in < deckCount && t.id.IsCombine() == (in == combineDeck) && (t.extra == 0 || in == uint32(t.extraIn))
	if !rightDeck || !r.mayHaveCard(t) {
		return violation(Procedure, "a card for %v was put in a deck that may not have one", t)
	}
	t.extra, t.extraIn = t.extra+1, uint8(in)
	r.decks[in].Add(t.id)
	return nil
}

func (r *replay) drawFromDeck(e ident.Enrollment, owner reader, t *task, from uint32) error {
	t.extra--
	r.summary.Unverified++
	return r.repeatDraw(e, owner, t, r.decks[from].Draw, r.barOf)
}
