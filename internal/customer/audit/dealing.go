package audit

import (
	"capline/internal/migrate/deck"
	"capline/internal/migrate/job"
	"capline/internal/proto/ident"
	"capline/internal/proto/transcript"
)

// setLimit allows the customer's margin and nothing else, but for one lift from half the cap where none was set.
func (r *replay) setLimit(event transcript.Event) error {
	first, limit := r.terms.Cap/2, event.Number
	if r.terms.MergeMargin > 0 {
		first = r.terms.Cap / r.terms.MergeMargin
	}
	switch {
	case r.counts.Entries == 2:
		if limit != first {
			return violation(Cap, "the job opened with a limit of %d groups an owner, and its terms allow %d", limit, first)
		}
	case r.terms.MergeMargin == 0 && r.liftedAfter < 0 && limit == r.terms.Cap:
		r.liftedAfter = int64(r.counts.Draws)
	default:
		return violation(Cap, "the limit changed from %d to %d groups an owner, which the job's terms do not allow", r.limit, limit)
	}
	r.limit = int(limit)
	return nil
}

// A bar is why an owner may not take a card.
type bar uint8

const (
	notBarred bar = iota
	barredAsReader
	barredAcrossCombine
	barredByLimit
)

// barOf is the rule of the draw.
func (r *replay) barOf(owner reader, t *task) bar {
	if r.hasRead(owner, t) {
		if own, _ := r.standing(owner, t); own != nil && own.mayResume() {
			return notBarred
		}
		return barredAsReader
	}
	if r.owners.exposure(owner)+r.cost(t) > r.limit {
		return barredByLimit
	}
	if r.onOtherSide(owner, t) {
		return barredAcrossCombine
	}
	return notBarred
}

func (r *replay) deckOf(t *task) *deck.Deck {
	if t.id.IsCombine() {
		return r.combineDeck
	}
	return r.groupDeck
}

// recipient returns the reader and the owner to whom an entry gives keys.
func (r *replay) recipient(event transcript.Event, t *task) (who, owner reader, err error) {
	who = r.owners.readerOf(event.Enrollment)
	if owner = r.owners.root(who); r.owners.exposure(owner) > int(r.terms.Cap) {
		return 0, 0, violation(Cap, "enrollment %d was given %v when its owner was known to be over the cap", event.Enrollment, t)
	}
	return who, owner, nil
}

func (r *replay) draw(event transcript.Event, t *task) error {
	who, owner, err := r.recipient(event, t)
	if err != nil {
		return err
	}
	if err := r.allowDraw(event.Enrollment, owner, t); err != nil {
		return err
	}
	// allowDraw has cleared t.
	drawn, found := r.deckOf(t).Draw(func(id ident.Task) bool { return id == t.id || r.barOf(owner, r.task(id)) == notBarred })
	if !found {
		return violation(Draws, "enrollment %d was given %v, when the seed gives it no card", event.Enrollment, t)
	}
	if drawn != t.id {
		return violation(Draws, "enrollment %d was given %v, when the seed gives it %v", event.Enrollment, t, r.task(drawn))
	}
	t.cards--
	r.counts.Draws++
	if own, _ := r.standing(owner, t); own != nil {
		*own = attempt{reader: own.reader, retried: own.retried || own.stage == failed}
		return nil
	}
	t.attempts = append(t.attempts, attempt{reader: who})
	record := &r.owners.list[owner]
	record.groups = append(record.groups, r.groupsUnder(t)...)
	return nil
}

func (r *replay) allowDraw(e ident.Enrollment, owner reader, t *task) error {
	switch r.barOf(owner, t) {
	case barredByLimit:
		return violation(Cap, "enrollment %d was given %v, which took its owner to %d groups, past the limit of %d (the cap is %d)",
			e, t, r.owners.exposure(owner)+r.cost(t), r.limit, r.terms.Cap)
	case barredAsReader:
		return violation(Independence, "enrollment %d was given %v, which its owner had worked on already", e, t)
	case barredAcrossCombine:
		return violation(Independence, "enrollment %d was given %v, so its owner both read a group and combined it", e, t)
	}
	if r.held() {
		return violation(Procedure, "%v was dealt while the job was held for the customer's decision", t)
	}
	return nil
}

func (r *replay) handOver(event transcript.Event, t *task) error {
	_, owner, err := r.recipient(event, t)
	if err != nil {
		return err
	}
	own, _ := r.standing(owner, t)
	if own == nil {
		return violation(Cap, "enrollment %d was handed %v, for which its owner had not been charged", event.Enrollment, t)
	}
	if own.stage != working || own.handedOver || !t.needsWork(r.quorum) {
		return violation(Procedure, "%v was handed to enrollment %d without cause", t, event.Enrollment)
	}
	own.handedOver = true
	r.counts.Handovers++
	return nil
}

func (r *replay) addCard(_ transcript.Event, t *task) error {
	due := t.cardsDue(r.quorum)
	if int(t.cards) >= due || len(t.attempts)+due > job.MaxReaders {
		return violation(Procedure, "a card for %v was put in the deck without cause", t)
	}
	t.cards++
	r.deckOf(t).Add(t.id)
	return nil
}

// withdraw may take a needed card only from a task that the same step goes on to split or give up.
func (r *replay) withdraw(_ transcript.Event, t *task) error {
	if t.cards == 0 {
		return violation(Procedure, "a card for %v was taken out of a deck that had none", t)
	}
	t.robbed = t.robbed || int(t.cards) <= t.cardsDue(r.quorum)
	t.cards--
	r.deckOf(t).Withdraw(t.id)
	return nil
}
