package audit

import (
	"fmt"
	"slices"

	"capline/internal/proto/ident"
)

// faulty is added to the number of an answer that marks a document as failed.
const faulty = 64

// A task is what the transcript has said so far about one group or combine.
type task struct {
	attempts []attempt
	// room holds the first attempts.
	room [2]attempt
	id   ident.Task
	// combine is the task that covers this group, or zero.
	combine ident.Task
	outcome outcome
	// result is the number of the accepted answer, or the exchange.Failure of a task that was given up.
	result uint8
	// answers counts the distinct answers reported, cards the task's fresh cards, and extra its further ones, which version 2 keeps in the deck extraIn.
	answers, cards, extra, extraIn uint8
	// doubted tasks were left short of agreement by a merge at some time, and unreviewed ones have changed in the step under way.
	doubted, unreviewed bool
}

type outcome uint8

const (
	undecided outcome = iota
	accepted
	disputed
	givenUp
	// retired is a combine that was split, or a group that a rerun leaves out.
	retired
)

// An attempt is one enrollment's reading of a task.
type attempt struct {
	reader reader
	stage  stage
	answer uint8
	// recheck is set for a vote on a task that had a result already.
	recheck bool
	// In version 1, an attempt may be handed over once for each draw, and taken up again once after a failure.
	handedOver, retried bool
}

type stage uint8

const (
	working stage = iota
	// Only version 1 has lapsed attempts, and version 2 has no failed ones.
	lapsed
	failed
	reported
	// discounted attempts were shown by a merge not to be independent.
	discounted
	// These two stand at a group for one who did not draw it: a reader of a combine that was split, or one in an earlier run.
	glimpsed
	inherited
)

// counts reports whether the attempt has a vote, or may come to have one.
func (a attempt) counts() bool { return a.stage < discounted }

func (a attempt) drawn() bool { return a.stage <= discounted }

func (t *task) String() string {
	if t.id.IsCombine() {
		return fmt.Sprint("combine ", t.id.Index())
	}
	return fmt.Sprint("group ", t.id.Index())
}

func (t *task) count(s stage) (n int) {
	for _, a := range t.attempts {
		if a.stage == s {
			n++
		}
	}
	return n
}

// votes counts the owners who stand behind an answer. Each has at most one attempt that is not discounted.
func (t *task) votes(answer uint8) (n int) {
	for _, a := range t.attempts {
		if a.stage == reported && a.answer == answer {
			n++
		}
	}
	return n
}

func (t *task) readers() int { return len(t.attempts) - t.count(glimpsed) - t.count(inherited) }

// votesNeeded is one more for a failure than for a label.
func votesNeeded(answer uint8, quorum int) int {
	if answer&faulty != 0 {
		return quorum + 1
	}
	return quorum
}

func (t *task) agreed(answer uint8, quorum int) bool {
	return t.votes(answer) >= votesNeeded(answer, quorum)
}

func (t *task) hasResult() bool { return t.outcome == accepted || t.outcome == disputed }

// unconfirmed reports whether a merge has left the accepted result short of independent agreement.
func (t *task) unconfirmed(quorum int) bool {
	return t.outcome == accepted && !t.agreed(t.result, quorum)
}

func (t *task) needsWork(quorum int) bool { return t.outcome == undecided || t.unconfirmed(quorum) }

// task returns a task of the job, or nil if it has none of that number.
func (r *replay) task(id ident.Task) *task {
	switch at := int(id.Index()); {
	case !id.IsCombine() && at < len(r.groups):
		return &r.groups[at]
	case id.IsCombine() && at < len(r.combines):
		return r.combines[at]
	}
	return nil
}

// tasks yields the groups, and then the combines.
func (r *replay) tasks(yield func(*task) bool) {
	for i := range r.groups {
		if !yield(&r.groups[i]) {
			return
		}
	}
	slices.Values(r.combines)(yield)
}

func newGroups(count uint32) []task {
	groups := make([]task, count)
	for group := range count {
		t := &groups[group]
		t.id, t.attempts = ident.GroupTask(group), t.room[:0]
	}
	return groups
}

// groupsUnder returns the groups that a reader of the task is charged for.
func (r *replay) groupsUnder(t *task) []uint32 {
	if t.id.IsCombine() {
		return r.inputs[t.id.Index()]
	}
	return []uint32{t.id.Index()}
}

// hasRead reports whether the owner has drawn the task in this run.
func (r *replay) hasRead(owner reader, t *task) bool {
	return slices.ContainsFunc(t.attempts, func(a attempt) bool { return a.drawn() && r.owners.root(a.reader) == owner })
}

func (r *replay) has(owner reader, t *task, s stage) bool {
	return slices.ContainsFunc(t.attempts, func(a attempt) bool { return a.stage == s && r.owners.root(a.reader) == owner })
}

// knows reports whether the owner has been charged for a group, in whatever way.
func (r *replay) knows(owner reader, group *task) bool {
	return slices.ContainsFunc(group.attempts, func(a attempt) bool { return r.owners.root(a.reader) == owner }) || r.onOtherSide(owner, group)
}

// standing returns the owner's first attempt at the task that still counts, and how many it has.
func (r *replay) standing(owner reader, t *task) (first *attempt, n int) {
	for i := range t.attempts {
		if a := &t.attempts[i]; a.counts() && r.owners.root(a.reader) == owner {
			n++
			if n == 1 {
				first = a
			}
		}
	}
	return first, n
}

// onOtherSide reports whether the owner has read a group under this combine, or the combine over this group.
func (r *replay) onOtherSide(owner reader, t *task) bool {
	if !t.id.IsCombine() {
		return t.combine != 0 && r.hasRead(owner, r.task(t.combine))
	}
	return slices.ContainsFunc(r.inputs[t.id.Index()], func(group uint32) bool { return r.hasRead(owner, &r.groups[group]) })
}
