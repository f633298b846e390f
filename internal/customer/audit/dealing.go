package audit

import (
	"fmt"

	"capline/internal/proto/ident"
	"capline/internal/proto/transcript"
)

// setLimit allows any limit within the cap, and within the customer's margin if there is one.
func (r *replay) setLimit(event transcript.Event) error {
	if highest := r.terms.Cap / max(1, r.terms.MergeMargin); event.Number > highest {
		return violation(Cap, "the limit was set to %d groups an owner, and the job's terms allow %d", event.Number, highest)
	}
	r.limit, r.peakLimit = int(event.Number), max(r.peakLimit, int(event.Number))
	if r.terms.MergeMargin == 0 && r.liftedAfter < 0 && event.Number > r.terms.Cap/2 {
		r.liftedAfter = int64(r.counts.Draws)
	}
	return nil
}

// limitNow keeps to the cap's share of what is stored.
func (r *replay) limitNow() int {
	return min(r.limit, int(uint64(r.terms.Cap)*uint64(r.stored)/uint64(r.terms.Groups)))
}

// room is how many more groups an owner may be dealt. A limit of the whole job cannot be passed, and leaves nobody full.
func (r *replay) room(owner reader) int {
	limit := r.limitNow()
	if limit >= len(r.groups) {
		return limit
	}
	return max(0, limit-r.owners.exposure(owner))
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
	switch {
	case r.hasRead(owner, t):
		return barredAsReader
	case r.has(owner, t, glimpsed) || r.onOtherSide(owner, t):
		return barredAcrossCombine
	}
	if r.roomNeeded(owner, t) > r.room(owner) {
		return barredByLimit
	}
	return notBarred
}

// roomNeeded counts the groups of an earlier run too, though they are free. Only those of a split combine need none.
func (r *replay) roomNeeded(owner reader, t *task) (needed int) {
	if !t.id.IsCombine() {
		return 1
	}
	for _, group := range r.groupsUnder(t) {
		if !r.has(owner, &r.groups[group], glimpsed) {
			needed++
		}
	}
	return needed
}

// recipient returns the reader and the owner to whom an entry gives keys.
func (r *replay) recipient(event transcript.Event, t *task) (who, owner reader, err error) {
	who = r.owners.readerOf(event.Enrollment)
	if owner = r.owners.root(who); r.owners.exposure(owner) > int(r.terms.Cap) {
		return 0, 0, violation(Cap, "enrollment %d was given %v when its owner was known to be over the cap", event.Enrollment, t)
	}
	if r.owners.list[owner].isBarred {
		return 0, 0, violation(Cap, "enrollment %d was given %v when its owner was barred from every slice", event.Enrollment, t)
	}
	if !r.admits(owner) {
		return 0, 0, violation(Readers, "enrollment %d was given %v when its owner was known to be excluded or to lack a tag", event.Enrollment, t)
	}
	return who, owner, nil
}

func (r *replay) draw(event transcript.Event, t *task) error {
	who, owner, err := r.recipient(event, t)
	if err != nil {
		return err
	}
	if err := r.allowDraw(event.Enrollment, owner, t, r.barOf); err != nil {
		return err
	}
	switch from := event.Number; {
	case from == freshDeck:
		err = r.drawFresh(event.Enrollment, who, t)
	case r.version == decksVersion && from < deckCount:
		err = r.drawFromDeck(event.Enrollment, owner, t, from)
	case from == byLot:
		err = r.take(event.Enrollment, owner, t)
	default:
		err = violation(Draws, "%v was drawn from a deck that the job does not have", t)
	}
	if err != nil {
		return err
	}
	record := &r.owners.list[owner]
	for _, group := range r.groupsUnder(t) {
		if !r.knows(owner, &r.groups[group]) {
			record.groups = append(record.groups, group)
		}
	}
	r.noteGiven(owner, t)
	t.attempts = append(t.attempts, attempt{reader: who})
	if event.Number != freshDeck && !t.id.IsCombine() {
		r.counts.Retries++
	}
	return nil
}

func (r *replay) drawFresh(e ident.Enrollment, who reader, t *task) error {
	if cards := uint32(r.decks[freshDeck].Len()); r.frontier < r.terms.Groups {
		if cards < r.width {
			return violation(Draws, "%v was drawn from a window that had run down to %d of its %d cards", t, cards, r.width)
		}
		if r.narrowest == 0 || cards < r.narrowest {
			r.narrowest = cards
		}
	}
	draw := r.decks[freshDeck].Draw
	if r.searches {
		draw, r.searches = r.decks[freshDeck].Search, false
	}
	if err := r.repeatDraw(e, r.owners.root(who), t, draw, r.barOf); err != nil {
		return err
	}
	t.cards--
	r.tickets.Enter(who)
	r.fillWindow()
	return nil
}

// allowDraw checks that the owner may have the task, and counts the draw.
func (r *replay) allowDraw(e ident.Enrollment, owner reader, t *task, barOf func(reader, *task) bar) error {
	switch barOf(owner, t) {
	case barredByLimit:
		return violation(Cap, "enrollment %d was given %v, which took its owner to %d groups, past the limit of %d (the cap is %d)",
			e, t, r.owners.exposure(owner)+r.roomNeeded(owner, t), r.limitNow(), r.terms.Cap)
	case barredAsReader:
		return violation(Independence, "enrollment %d was given %v, which its owner had worked on already", e, t)
	case barredAcrossCombine:
		return violation(Independence, "enrollment %d was given %v, so its owner both read a group and combined it", e, t)
	}
	if err := r.checkNotHeld(func() string { return fmt.Sprint(t, " was dealt") }); err != nil {
		return err
	}
	r.counts.Draws++
	return nil
}

// repeatDraw checks that the seed gives the owner that task.
func (r *replay) repeatDraw(e ident.Enrollment, owner reader, t *task, draw func(func(ident.Task) bool) (ident.Task, bool), barOf func(reader, *task) bar) error {
	drawn, found := draw(func(id ident.Task) bool { return id == t.id || barOf(owner, r.task(id)) == notBarred })
	if !found {
		return violation(Draws, "enrollment %d was given %v, when the seed gives it no card", e, t)
	}
	if drawn != t.id {
		return violation(Draws, "enrollment %d was given %v, when the seed gives it %v", e, t, r.task(drawn))
	}
	return nil
}

// paidAttempt returns the attempt that lets an entry give a task's keys again.
func (r *replay) paidAttempt(event transcript.Event, t *task) (*attempt, error) {
	_, owner, err := r.recipient(event, t)
	if err != nil {
		return nil, err
	}
	own, _ := r.standing(owner, t)
	if own == nil {
		return nil, violation(Cap, "enrollment %d was handed %v, for which its owner had not been charged", event.Enrollment, t)
	}
	if own.stage != working && (own.stage != failed || r.release != nil) || !t.needsWork(r.quorum) {
		return nil, violation(Procedure, "%v was handed to enrollment %d without cause", t, event.Enrollment)
	}
	r.counts.Handovers++
	return own, nil
}

func (r *replay) handOver(event transcript.Event, t *task) error {
	own, err := r.paidAttempt(event, t)
	if err != nil {
		return err
	}
	own.stage = working
	return r.checkNotHeld(func() string { return fmt.Sprint(t, " was handed on") })
}
