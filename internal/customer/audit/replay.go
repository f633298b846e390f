package audit

import (
	"context"
	"fmt"

	"capline/internal/kernel/deck"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/pack"
	"capline/internal/proto/transcript"
)

// A replay is a job, rebuilt from its transcript.
//
// The transcript is a series of steps. A step is a cause, such as a report or a merge, and then its consequences,
// such as an acceptance or a withdrawn card. Each entry is checked for being allowed when it comes,
// and each step, once the next begins, for having left nothing undone.
type replay struct {
	manifest *pack.Manifest
	terms    job.Terms
	seed     ident.Hash
	quorum   int
	state    job.State
	// handlers are those of the version of the rules, and release is set while that is the first.
	version  uint32
	handlers *handlers
	release  *release

	limit, peakLimit int
	// searches is set if the next fresh card took a search.
	searches bool
	decks    [deckCount]*deck.Deck
	stock
	lottery
	lineage
	docket

	owners owners
	groups []task
	// combines holds pointers, since it grows while a step refers to its tasks.
	combines []*task
	inputs   [][]uint32

	// The customer has yet to answer these, and until then nothing may be dealt.
	newOverruns  map[reader]bool
	newDispute   bool
	newForbidden []reader
	// untagged has the owners who have lost a tag after they had read.
	untagged []ident.Enrollment

	step   step
	counts Counts
	// liftedAfter is how many draws came before the limit first passed half the cap, or -1.
	liftedAfter int64
	// warmth keeps the compiler from dropping the reads in warm.
	warmth uint8
}

// A step is what the entries since the last cause have left to be done or checked.
type step struct {
	changed []*task
	// merged is set by a merge, which alone can make work dependent that was not when it was drawn. owner is what came of it.
	merged bool
	owner  reader
	// overruns are the entries that the cause has made necessary.
	overruns []job.Exposure
	// forbidden is set while the entry is due that the merged owner may not read.
	forbidden bool
	// decided is a task on which the step's report completed an agreement.
	decided *task
}

func newReplay(manifest *pack.Manifest, seed ident.Hash, before lineage) *replay {
	r := &replay{
		manifest: manifest, terms: manifest.Terms, seed: seed, quorum: 1 + int(manifest.Terms.Checks), state: job.Running,
		lineage: before, liftedAfter: -1, owners: *newOwners(),
		groups: newGroups(manifest.Terms.Groups), newOverruns: map[reader]bool{},
	}
	for d := range r.decks {
		r.decks[d] = deck.New(seed, byte(d))
	}
	r.beginLots()
	return r
}

func (r *replay) run(ctx context.Context, records [][]byte) error {
	for batch, broken := range batches(records) {
		if err := ctx.Err(); err != nil {
			return err
		}
		r.warm(batch)
		for _, event := range batch {
			if err := r.apply(event); err != nil {
				return r.locate(err, 0)
			}
		}
		if broken != nil {
			return r.locate(violation(Procedure, "%v", broken), 1)
		}
	}
	if r.counts.Entries == 0 {
		return violation(Procedure, "the transcript lacks the job's opening")
	}
	// A record closes when it is full, so a running job's checkpoint may fall within a step. An ended job's never does.
	if r.state.Ended() {
		return r.locate(r.endStep(), 0)
	} else if r.step.merged && r.isSlice() {
		r.noteReading(r.step.owner)
	}
	return nil
}

// locate adds to a violation its entry, which is so many past the last that was read.
func (r *replay) locate(err error, past uint64) error {
	return atEntry(r.counts.Entries+past, err)
}

var errVersion = fmt.Errorf("this capline reads only transcripts up to version %d: upgrade it", transcript.SliceVersion)

// handlers has, for each kind of entry that a version knows, its check and whether it begins a step.
type handlers [transcript.Kinds]struct {
	ofJob  func(*replay, transcript.Event) error
	ofTask func(*replay, transcript.Event, *task) error
	cause  bool
	// afterEnd entries may follow the end of the job.
	afterEnd bool
}

var current = handlers{
	transcript.Limit:     {ofJob: (*replay).setLimit, cause: true},
	transcript.Window:    {ofJob: (*replay).setWindow, cause: true},
	transcript.Pack:      {ofJob: (*replay).store, cause: true},
	transcript.Prior:     {ofJob: (*replay).prior, cause: true},
	transcript.Inherit:   {ofJob: (*replay).inherit, cause: true},
	transcript.Draw:      {ofTask: (*replay).draw, cause: true},
	transcript.Handover:  {ofTask: (*replay).handOver, cause: true},
	transcript.Report:    {ofTask: (*replay).report, cause: true},
	transcript.Fail:      {ofTask: (*replay).report, cause: true},
	transcript.Card:      {ofTask: (*replay).card, cause: true},
	transcript.Tickets:   {ofJob: (*replay).setTickets, cause: true},
	transcript.List:      {ofJob: (*replay).list, cause: true},
	transcript.Lot:       {ofTask: (*replay).drawLot, cause: true},
	transcript.ListedLot: {ofTask: (*replay).drawLot, cause: true},
	transcript.GiveUp:    {ofTask: (*replay).giveUp, cause: true},
	transcript.Split:     {ofTask: (*replay).split, cause: true},
	transcript.Combine:   {ofJob: (*replay).combine, cause: true},
	transcript.Merge:     {ofJob: (*replay).merge, cause: true, afterEnd: true},
	transcript.Resume:    {ofJob: (*replay).resume, cause: true},
	transcript.Finish:    {ofJob: (*replay).finish, cause: true},
	transcript.Cancel:    {ofJob: (*replay).cancel, cause: true},
	transcript.Tagged:    {ofJob: (*replay).tagged, cause: true},
	transcript.Forbidden: {ofJob: (*replay).forbid, afterEnd: true},
	transcript.Accept:    {ofTask: (*replay).accept},
	transcript.Withdraw:  {ofTask: (*replay).withdraw},
	transcript.Dispute:   {ofTask: (*replay).dispute},
	transcript.Overrun:   {ofJob: (*replay).overrun, afterEnd: true},
	transcript.Void:      {ofTask: (*replay).discount, afterEnd: true},
}

func (r *replay) apply(event transcript.Event) error {
	r.counts.Entries++
	if r.counts.Entries == 1 || event.Kind == transcript.Open {
		return r.open(event)
	}
	handler := &r.handlers[event.Kind]
	switch {
	case handler.ofJob == nil && handler.ofTask == nil:
		return violation(Procedure, "a transcript of this version has no entry of the kind %q", event.Kind)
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

// open takes the first entry, or the one at which a job of one version goes on under the next.
func (r *replay) open(event transcript.Event) error {
	first := r.counts.Entries == 1
	switch {
	case event.Kind != transcript.Open:
	case event.Number > transcript.SliceVersion:
		return errVersion
	case first && r.isSlice() || event.Number == transcript.SliceVersion:
		if first && r.isSlice() && event.Number == transcript.SliceVersion {
			r.beginSlice()
			return nil
		}
	case event.Number == transcript.SearchVersion:
		r.searches = r.version == transcript.Version && !first && !r.state.Ended()
		if r.searches {
			return nil
		}
	case first && event.Number >= decksVersion:
		r.follow(event.Number)
		return nil
	case first && event.Number == releaseVersion && r.manifest.ListsHashes():
		r.beginRelease()
		return nil
	case r.version == releaseVersion && event.Number == decksVersion:
		return r.leaveRelease()
	case r.version == decksVersion && event.Number == transcript.Version:
		return r.leaveDecks()
	}
	return violation(Procedure, "the job does not open once, at the start, under the rules that its manifest calls for")
}

func (r *replay) touch(t *task) {
	if !t.unreviewed {
		t.unreviewed, r.step.changed = true, append(r.step.changed, t)
	}
}

func (r *replay) endStep() error {
	if due := r.step.overruns; len(due) > 0 {
		return violation(Cap, "owner %d is left with %d groups, over the cap of %d, and the record passes over it", due[0].Owner, due[0].Groups, r.terms.Cap)
	}
	if r.step.forbidden {
		return violation(Readers, "a merge showed that owner %d has read groups and may not, and the record passes over it", r.owners.list[r.step.owner].lowest)
	}
	if r.release != nil {
		if err := r.reviewReleaseStep(); err != nil {
			return err
		}
	}
	if t := r.step.decided; t != nil && t.needsWork(r.quorum) {
		return violation(Procedure, "enough owners agreed on a result for %v, and the ledger ignored them", t)
	}
	for _, t := range r.step.changed {
		if err := r.review(t); err != nil {
			return err
		}
		t.unreviewed = false
	}
	if r.step.merged && r.isSlice() {
		r.noteReading(r.step.owner)
	}
	r.step = step{changed: r.step.changed[:0]}
	return nil
}

// review checks that a step drew all its consequences for a task.
func (r *replay) review(t *task) error {
	if r.step.merged && t.outcome != retired {
		for _, a := range t.attempts {
			if owner := r.owners.root(a.reader); a.counts() && (r.dependent(owner, t) || owner == r.step.owner && r.prompted(a, t)) {
				return violation(Independence, "after a merge, owner %d still counts as independent of itself on %v", r.owners.list[owner].lowest, t)
			}
		}
	}
	if !t.needsWork(r.quorum) && len(r.lots) > 0 {
		delete(r.lots, t.id)
	}
	t.doubted = t.doubted || t.unconfirmed(r.quorum)
	if t.cards+t.extra > 0 && !r.state.Ended() && !t.needsWork(r.quorum) {
		return violation(Procedure, "a card for %v was left in the deck when it was no longer needed", t)
	}
	return nil
}

func (r *replay) resume(transcript.Event) error {
	for owner := range r.newOverruns {
		r.owners.list[owner].acknowledged = r.owners.exposure(owner)
	}
	for _, who := range r.newForbidden {
		record := &r.owners.list[r.owners.root(who)]
		record.answered = len(record.forbidden)
	}
	r.newOverruns, r.newDispute, r.newForbidden = map[reader]bool{}, false, nil
	r.answered = len(r.findings)
	r.counts.Resumes++
	return nil
}

func (r *replay) cancel(transcript.Event) error {
	r.end(job.Cancelled)
	return nil
}

func (r *replay) end(state job.State) { r.state, r.mergesAtEnd = state, len(r.merges) }

func (r *replay) finish(transcript.Event) error {
	if err := r.checkNotHeld(func() string { return "the job finished" }); err != nil {
		return err
	}
	for t := range r.tasks {
		if t.needsWork(r.quorum) {
			return violation(Independence, "the job finished without %d independent owners agreeing on %v", r.quorum, t)
		}
	}
	for t := range r.tasks {
		if r.combinable(t) {
			return violation(Procedure, "the job finished with the result of %v left out of its combines", t)
		}
	}
	r.end(job.Finished)
	return nil
}
