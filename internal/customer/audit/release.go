package audit

import (
	"slices"

	"capline/internal/migrate/deck"
	"capline/internal/proto/ident"
	"capline/internal/proto/transcript"
)

// These are the rules of version 1, as far as they differ. Release 84cb0bb and those before it wrote that version.
// Their scheduling was on the record, so it is checked too.

const (
	releaseVersion = 1
	// A task might be given up after so many attempts that failed or disagreed, in the smallest fleet, or so many readers.
	releaseFaults  = 3
	releaseReaders = 24
	releaseFanIn   = 64
)

// release is what a replay needs only for version 1.
type release struct {
	groupDeck, combineDeck *deck.Deck
	// uncombined lists the accepted groups that no combine covers yet, in the order of acceptance.
	uncombined []uint32
	// whole is a combine being split, and uncovered its groups that no part has taken yet.
	whole     *task
	uncovered []uint32
	// robbed tasks lost a card that they needed in the step under way.
	robbed []*task
}

var releaseHandlers = handlers{
	transcript.Limit:    {ofJob: (*replay).releaseLimit, cause: true},
	transcript.Draw:     {ofTask: (*replay).releaseDraw, cause: true},
	transcript.Handover: {ofTask: (*replay).releaseHandOver, cause: true},
	transcript.Report:   {ofTask: (*replay).releaseReport, cause: true},
	transcript.Fail:     {ofTask: (*replay).releaseReport, cause: true},
	transcript.Lapse:    {ofTask: (*replay).releaseLapse, cause: true},
	transcript.AddCard:  {ofTask: (*replay).releaseAddCard, cause: true},
	transcript.Merge:    current[transcript.Merge],
	transcript.Resume:   current[transcript.Resume],
	transcript.Finish:   current[transcript.Finish],
	transcript.Cancel:   current[transcript.Cancel],
	transcript.Accept:   {ofTask: (*replay).releaseAccept},
	transcript.GiveUp:   {ofTask: (*replay).releaseGiveUp},
	transcript.Withdraw: {ofTask: (*replay).releaseWithdraw},
	transcript.Split:    {ofTask: (*replay).releaseSplit},
	transcript.Combine:  {ofJob: (*replay).releaseCombine},
	transcript.Overrun:  current[transcript.Overrun],
	transcript.Void:     current[transcript.Void],
	transcript.Dispute:  {ofTask: (*replay).releaseDispute, afterEnd: true},
}

func (r *replay) beginRelease() {
	r.version, r.handlers, r.stored, r.frontier = releaseVersion, &releaseHandlers, r.terms.Groups, r.terms.Groups
	r.release = &release{groupDeck: deck.ForGroups(r.seed, r.terms.Groups, r.quorum), combineDeck: deck.ForCombines(r.seed)}
	for i := range r.groups {
		r.groups[i].cards = uint8(r.quorum)
	}
}

// leaveRelease keeps every charge, vote and verdict, and starts the decks afresh: a group gets a fresh card for each
// of its first readers that it has yet to have. Attempts that lapsed or failed are awaited again.
func (r *replay) leaveRelease() error {
	if err := r.endStep(); err != nil {
		return err
	}
	r.follow(decksVersion)
	r.release, r.width = nil, r.terms.Groups*uint32(r.quorum)
	r.counts.UpgradedAt = r.counts.Entries
	for t := range r.tasks {
		for i := range t.attempts {
			if a := &t.attempts[i]; a.stage == lapsed || a.stage == failed {
				a.stage = working
			}
		}
		t.cards = 0
		if !t.id.IsCombine() && t.outcome == undecided {
			r.addFresh(t, r.quorum-t.readers())
		}
	}
	return nil
}

func (r *replay) reviewReleaseStep() error {
	if old := r.release; len(old.uncovered) > 0 {
		return violation(Procedure, "%v was split, and its parts leave out %d of its groups", old.whole, len(old.uncovered))
	}
	for _, t := range r.step.changed {
		switch {
		case t.needsWork(r.quorum) && t.mostVotes() >= r.quorum:
			return violation(Procedure, "%d owners agreed on a result for %v, and the ledger ignored them", r.quorum, t)
		case r.state.Ended():
		case int(t.cards) > t.cardsDue(r.quorum):
			return violation(Procedure, "a card for %v was left in the deck when it was no longer needed", t)
		case t.needsWork(r.quorum) && slices.Contains(r.release.robbed, t):
			return violation(Procedure, "a card for %v was taken out of the deck while it was needed", t)
		}
	}
	r.release.robbed = nil
	return nil
}

// releaseLimit allows the customer's margin and nothing else, but for one lift from half the cap where none was set.
func (r *replay) releaseLimit(event transcript.Event) error {
	first, limit := r.terms.Cap/2, event.Number
	if r.terms.MergeMargin > 0 {
		first = r.terms.Cap / r.terms.MergeMargin
	}
	switch {
	case r.counts.Entries == 2:
		if limit != first {
			return violation(Cap, "the job opened with a limit of %d groups an owner, and its terms allow %d", limit, first)
		}
	case r.terms.MergeMargin != 0 || r.liftedAfter >= 0 || limit != r.terms.Cap:
		return violation(Cap, "the limit changed from %d to %d groups an owner, which the job's terms do not allow", r.limit, limit)
	}
	return r.setLimit(event)
}

// releaseBarOf lets an owner draw again, free, a task that it left unanswered or failed once.
func (r *replay) releaseBarOf(owner reader, t *task) bar {
	if own, _ := r.standing(owner, t); own != nil && (own.stage == lapsed || own.stage == failed && !own.retried) {
		return notBarred
	}
	return r.barOf(owner, t)
}

func (old *release) deckOf(t *task) *deck.Deck {
	if t.id.IsCombine() {
		return old.combineDeck
	}
	return old.groupDeck
}

func (r *replay) releaseDraw(event transcript.Event, t *task) error {
	who, owner, err := r.recipient(event, t)
	if err != nil {
		return err
	}
	if err := r.allowDraw(event.Enrollment, owner, t, r.releaseBarOf); err != nil {
		return err
	}
	if err := r.repeatDraw(event.Enrollment, owner, t, r.release.deckOf(t).Draw, r.releaseBarOf); err != nil {
		return err
	}
	t.cards--
	if own, _ := r.standing(owner, t); own != nil {
		*own = attempt{reader: own.reader, retried: own.retried || own.stage == failed}
		return nil
	}
	t.attempts = append(t.attempts, attempt{reader: who})
	record := &r.owners.list[owner]
	record.groups = append(record.groups, r.groupsUnder(t)...)
	return nil
}

func (r *replay) releaseHandOver(event transcript.Event, t *task) error {
	own, err := r.paidAttempt(event, t)
	if err != nil {
		return err
	}
	if own.handedOver {
		return violation(Procedure, "%v was handed to enrollment %d without cause", t, event.Enrollment)
	}
	own.handedOver = true
	return nil
}

func (r *replay) releaseAddCard(_ transcript.Event, t *task) error {
	due := t.cardsDue(r.quorum)
	if int(t.cards) >= due || len(t.attempts)+due > releaseReaders {
		return violation(Procedure, "a card for %v was put in the deck without cause", t)
	}
	t.cards++
	r.release.deckOf(t).Add(t.id)
	return nil
}

// releaseWithdraw may take a needed card only from a task that the same step goes on to split or give up.
func (r *replay) releaseWithdraw(_ transcript.Event, t *task) error {
	if t.cards == 0 {
		return violation(Procedure, "a card for %v was taken out of a deck that had none", t)
	}
	if int(t.cards) <= t.cardsDue(r.quorum) {
		r.release.robbed = append(r.release.robbed, t)
	}
	t.cards--
	r.release.deckOf(t).Withdraw(t.id)
	return nil
}

// cardsDue is how many more readers the task needs if all who are at work on it agree.
func (t *task) cardsDue(quorum int) int {
	if !t.needsWork(quorum) {
		return 0
	}
	return max(0, quorum-t.mostVotes()-t.count(working))
}

func (t *task) mostVotes() (most int) {
	for answer := range t.answers {
		most = max(most, t.votes(answer+1))
	}
	return most
}

// hopeless reports whether the ledger might stop looking for readers of the task.
func (t *task) hopeless(quorum int) bool {
	due, faults := t.cardsDue(quorum), t.count(failed)+t.count(reported)-t.mostVotes()
	return due > 0 && (faults >= releaseFaults || len(t.attempts)+due > releaseReaders)
}

// releaseAnswer renumbers an answer from one. Version 1 has none that is faulty, so such a number becomes no answer.
func releaseAnswer(number uint32) uint32 {
	if number >= releaseReaders {
		return 0
	}
	return number + 1
}

func (r *replay) releaseReport(event transcript.Event, t *task) error {
	own, err := r.reporter(event, t)
	switch {
	case err != nil:
		return err
	case own.stage == failed || t.outcome == retired:
		return unawaited(event, t)
	case event.Kind == transcript.Fail:
		own.stage = failed
		return nil
	}
	return r.vote(own, releaseAnswer(event.Number), t)
}

func (r *replay) releaseLapse(event transcript.Event, t *task) error {
	own, _ := r.standing(r.owners.root(r.owners.readerOf(event.Enrollment)), t)
	if own == nil || own.stage != working || !t.needsWork(r.quorum) {
		return violation(Procedure, "the ledger stopped waiting for enrollment %d on %v, which was not awaited", event.Enrollment, t)
	}
	own.stage = lapsed
	return nil
}

func (r *replay) releaseAccept(event transcript.Event, t *task) error {
	event.Number = releaseAnswer(event.Number)
	err := r.accept(event, t)
	if r.combinable(t) {
		r.release.uncombined = append(r.release.uncombined, t.id.Index())
	}
	return err
}

func (r *replay) releaseGiveUp(event transcript.Event, t *task) error {
	if !t.hopeless(r.quorum) {
		return violation(Procedure, "%v was given up without cause", t)
	}
	return r.giveUp(event, t)
}

func (r *replay) releaseDispute(event transcript.Event, t *task) error {
	if t.mostVotes() < r.quorum && !t.hopeless(r.quorum) {
		return violation(Procedure, "the result of %v was marked as disputed without cause", t)
	}
	return r.dispute(event, t)
}

// releaseCombine allows a task only over the next results in line, or the next groups of a combine that is being split.
func (r *replay) releaseCombine(event transcript.Event) error {
	old, t := r.release, &task{id: ident.CombineTask(uint32(len(r.combines)))}
	line, most := &old.uncombined, releaseFanIn
	if len(old.uncovered) > 0 {
		line, most = &old.uncovered, len(r.groupsUnder(old.whole))-1
		// A part has the readers of the whole. What they reported is no answer to it.
		t.attempts = slices.Clone(old.whole.attempts)
		for i, a := range t.attempts {
			if a.stage == working || a.stage == reported {
				t.attempts[i] = attempt{reader: a.reader}
			}
		}
	}
	n := len(event.List)
	if event.Task != t.id || n == 0 || n > min(most, len(*line)) || !slices.Equal(event.List, (*line)[:n]) {
		return violation(Procedure, "%v is not made of the accepted results that were next in line", t)
	}
	for _, group := range event.List {
		r.groups[group].combine = t.id
	}
	r.combines, r.inputs, *line = append(r.combines, t), append(r.inputs, (*line)[:n:n]), (*line)[n:]
	return nil
}

func (r *replay) releaseSplit(_ transcript.Event, t *task) error {
	old := r.release
	if len(r.groupsUnder(t)) < 2 || t.outcome != undecided || t.cardsDue(r.quorum) == 0 || len(old.uncovered) > 0 {
		return violation(Procedure, "%v was split without cause", t)
	}
	t.outcome, old.whole, old.uncovered = retired, t, r.groupsUnder(t)
	r.counts.Splits++
	return nil
}
