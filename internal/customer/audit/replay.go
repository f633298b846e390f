package audit

import (
	"context"
	"errors"
	"fmt"

	"capline/internal/migrate/deck"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/transcript"
)

// A replay is a job, rebuilt from its transcript.
//
// The transcript is a series of steps. A step is a cause, such as a report or a merge, and then its consequences,
// such as an acceptance or a withdrawn card. Each entry is checked for being allowed when it comes,
// and each step, once the next begins, for having left nothing undone.
type replay struct {
	terms  job.Terms
	quorum int
	state  job.State
	limit  int

	groupDeck, combineDeck *deck.Deck
	owners                 owners
	groups                 []task
	// combines holds pointers, since it grows while a step refers to its tasks.
	combines []*task
	inputs   [][]uint32
	// uncombined lists the accepted groups that no combine covers yet, in the order of acceptance.
	uncombined []uint32

	// The customer has yet to answer these, and until then nothing may be dealt.
	newOverruns map[reader]bool
	newDispute  bool

	step   step
	counts Counts
	// liftedAfter is how many draws came before the limit was lifted, or -1.
	liftedAfter int64
	// warmth keeps the compiler from dropping the reads in warm.
	warmth uint8
}

// A step is what the entries since the last cause have left to be done or checked.
type step struct {
	changed []*task
	// merged is set by a merge, which alone can make work dependent that was not when it was drawn.
	merged bool
	// overrun is the entry that a merge has made necessary.
	overrun *transcript.Event
	// whole is a combine being split, and uncovered its groups that no part has taken yet.
	whole     *task
	uncovered []uint32
}

func newReplay(terms job.Terms, seed ident.Hash) *replay {
	quorum := 1 + int(terms.Checks)
	return &replay{
		terms: terms, quorum: quorum, state: job.Running, liftedAfter: -1,
		groupDeck: deck.ForGroups(seed, terms.Groups, quorum), combineDeck: deck.ForCombines(seed),
		owners: owners{readers: map[ident.Enrollment]reader{}},
		groups: newGroups(terms.Groups, quorum), newOverruns: map[reader]bool{},
	}
}

func (r *replay) run(ctx context.Context, records [][]byte) error {
	for batch, broken := range batches(records) {
		if err := ctx.Err(); err != nil {
			return err
		}
		r.warm(batch)
		for _, event := range batch {
			if err := r.apply(event); err != nil {
				return r.locate(err)
			}
		}
		if broken != nil {
			return r.locate(broken)
		}
	}
	if r.counts.Entries < 2 {
		return violation(Procedure, "the transcript lacks the job's opening")
	}
	// A record closes when it is full, so a running job's checkpoint may fall within a step. An ended job's never does.
	if r.state.Ended() {
		return r.locate(r.endStep())
	}
	return nil
}

// locate adds the present entry to a violation, and makes one of an entry that cannot be read.
func (r *replay) locate(err error) error {
	if err == nil || errors.Is(err, errVersion) {
		return err
	}
	found, ok := errors.AsType[*Violation](err)
	if !ok {
		return &Violation{Rule: Procedure, Problem: err.Error(), Entry: r.counts.Entries + 1}
	}
	found.Entry = r.counts.Entries
	return found
}

var errVersion = fmt.Errorf("this capline reads only transcripts of version %d: upgrade it", transcript.Version)

// handlers has, for each kind of entry, its check and whether it begins a step.
var handlers = [...]struct {
	ofJob  func(*replay, transcript.Event) error
	ofTask func(*replay, transcript.Event, *task) error
	cause  bool
	// afterEnd entries may follow the end of the job.
	afterEnd bool
}{
	transcript.Open:     {ofJob: (*replay).open, cause: true},
	transcript.Limit:    {ofJob: (*replay).setLimit, cause: true},
	transcript.Draw:     {ofTask: (*replay).draw, cause: true},
	transcript.Handover: {ofTask: (*replay).handOver, cause: true},
	transcript.Report:   {ofTask: (*replay).report, cause: true},
	transcript.Fail:     {ofTask: (*replay).report, cause: true},
	transcript.Lapse:    {ofTask: (*replay).lapse, cause: true},
	transcript.AddCard:  {ofTask: (*replay).addCard, cause: true},
	transcript.Merge:    {ofJob: (*replay).merge, cause: true, afterEnd: true},
	transcript.Resume:   {ofJob: (*replay).resume, cause: true},
	transcript.Finish:   {ofJob: (*replay).finish, cause: true},
	transcript.Cancel:   {ofJob: (*replay).cancel, cause: true},
	transcript.Accept:   {ofTask: (*replay).accept},
	transcript.GiveUp:   {ofTask: (*replay).giveUp},
	transcript.Withdraw: {ofTask: (*replay).withdraw},
	transcript.Split:    {ofTask: (*replay).split},
	transcript.Combine:  {ofJob: (*replay).combine},
	transcript.Overrun:  {ofJob: (*replay).overrun, afterEnd: true},
	transcript.Void:     {ofTask: (*replay).discount, afterEnd: true},
	transcript.Dispute:  {ofTask: (*replay).dispute, afterEnd: true},
}

func (r *replay) apply(event transcript.Event) error {
	r.counts.Entries++
	handler := &handlers[event.Kind]
	switch {
	case (r.counts.Entries == 1) != (event.Kind == transcript.Open), r.counts.Entries == 2 && event.Kind != transcript.Limit:
		return violation(Procedure, "the job does not open once, at the start, with its limit")
	case r.state.Ended() && !handler.afterEnd:
		return violation(Procedure, "an entry of the kind %q follows the end of the job", event.Kind)
	case handler.cause:
		if err := r.endStep(); err != nil {
			return err
		}
	}
	if handler.ofJob != nil {
		return handler.ofJob(r, event)
	}
	t := r.task(event.Task)
	if t == nil {
		return violation(Procedure, "the job has no task %v", event.Task)
	}
	r.touch(t)
	return handler.ofTask(r, event, t)
}

func (r *replay) touch(t *task) {
	if !t.unreviewed {
		t.unreviewed, r.step.changed = true, append(r.step.changed, t)
	}
}

func (r *replay) endStep() error {
	if due := r.step.overrun; due != nil {
		return violation(Cap, "a merge left owner %d with %d groups, over the cap of %d, and the record passes over it", due.Enrollment, due.Number, r.terms.Cap)
	}
	if len(r.step.uncovered) > 0 {
		return violation(Procedure, "%v was split, and its parts leave out %d of its groups", r.step.whole, len(r.step.uncovered))
	}
	for _, t := range r.step.changed {
		if err := r.review(t); err != nil {
			return err
		}
		t.unreviewed, t.robbed = false, false
	}
	r.step = step{changed: r.step.changed[:0]}
	return nil
}

// review checks that a step drew all its consequences for a task.
func (r *replay) review(t *task) error {
	if r.step.merged && t.outcome != replaced {
		for _, a := range t.attempts {
			if owner := r.owners.root(a.reader); a.stage != discounted && r.dependent(owner, t) {
				return violation(Independence, "after a merge, owner %d still counts as independent of itself on %v", r.owners.list[owner].lowest, t)
			}
		}
	}
	t.doubted = t.doubted || t.unconfirmed(r.quorum)
	switch {
	case t.needsWork(r.quorum) && t.mostVotes() >= r.quorum:
		return violation(Procedure, "%d owners agreed on a result for %v, and the ledger ignored them", r.quorum, t)
	case r.state.Ended():
	case int(t.cards) > t.cardsDue(r.quorum):
		return violation(Procedure, "a card for %v was left in the deck when it was no longer needed", t)
	case t.robbed && t.needsWork(r.quorum):
		return violation(Procedure, "a card for %v was taken out of the deck while it was needed", t)
	}
	return nil
}

func (r *replay) open(event transcript.Event) error {
	if event.Number != transcript.Version {
		return errVersion
	}
	return nil
}

func (r *replay) held() bool { return r.newDispute || len(r.newOverruns) > 0 }

func (r *replay) resume(transcript.Event) error {
	for owner := range r.newOverruns {
		r.owners.list[owner].acknowledged = r.owners.exposure(owner)
	}
	r.newOverruns, r.newDispute = map[reader]bool{}, false
	r.counts.Resumes++
	return nil
}

func (r *replay) cancel(transcript.Event) error {
	r.state = job.Cancelled
	return nil
}

func (r *replay) finish(transcript.Event) error {
	if r.held() {
		return violation(Procedure, "the job finished while it was held for the customer's decision")
	}
	for t := range r.tasks {
		if t.needsWork(r.quorum) {
			return violation(Independence, "the job finished without %d independent owners agreeing on %v", r.quorum, t)
		}
	}
	if len(r.uncombined) > 0 {
		return violation(Procedure, "the job finished with %d results left out of its combines", len(r.uncombined))
	}
	r.state = job.Finished
	return nil
}
