package audit

import (
	"fmt"
	"slices"

	"capline/internal/migrate/job"
	"capline/internal/proto/ident"
)

// leastFaults is how many attempts must have failed or disagreed before a task may be given up, in the smallest fleet.
const leastFaults = 3

// A task is what the transcript has said so far about one group or combine.
type task struct {
	attempts []attempt
	// room holds the first attempts, and makes a task exactly one cache line.
	room [3]attempt
	id   ident.Task
	// combine is the task that covers this group, or zero.
	combine ident.Task
	outcome outcome
	// result is the number of the accepted answer, or the exchange.Failure of a task that was given up.
	result uint8
	// answers counts the distinct answers reported, and cards the task's cards in the deck.
	answers, cards uint8
	// doubted tasks were left short of agreement by a merge at some time.
	doubted bool
	// unreviewed tasks have changed in the step under way, and robbed ones lost a card in it that they needed.
	unreviewed, robbed bool
}

type outcome uint8

const (
	undecided outcome = iota
	accepted
	disputed
	givenUp
	replaced
)

// An attempt is one enrollment's reading of a task.
type attempt struct {
	reader reader
	stage  stage
	answer uint8
	// An attempt may be handed over once for each draw, and taken up again once after a failure.
	handedOver, retried bool
}

type stage uint8

const (
	working stage = iota
	lapsed
	failed
	reported
	discounted
)

// mayResume reports whether the attempt's owner may draw the task again, which shows it nothing new.
func (a *attempt) mayResume() bool { return a.stage == lapsed || a.stage == failed && !a.retried }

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

func (t *task) mostVotes() (most int) {
	for answer := range t.answers {
		most = max(most, t.votes(answer))
	}
	return most
}

// unconfirmed reports whether a merge has left the accepted result short of independent agreement.
func (t *task) unconfirmed(quorum int) bool {
	return t.outcome == accepted && t.votes(t.result) < quorum
}

func (t *task) needsWork(quorum int) bool { return t.outcome == undecided || t.unconfirmed(quorum) }

// cardsDue is how many more readers the task needs if all who are at work on it agree.
func (t *task) cardsDue(quorum int) int {
	if !t.needsWork(quorum) {
		return 0
	}
	return max(0, quorum-t.mostVotes()-t.count(working))
}

// hopeless reports whether the ledger may stop looking for readers of the task.
func (t *task) hopeless(quorum int) bool {
	due, faults := t.cardsDue(quorum), t.count(failed)+t.count(reported)-t.mostVotes()
	return due > 0 && (faults >= leastFaults || len(t.attempts)+due > job.MaxReaders)
}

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

func newGroups(count uint32, quorum int) []task {
	groups := make([]task, count)
	for group := range count {
		t := &groups[group]
		t.id, t.cards, t.attempts = ident.GroupTask(group), uint8(quorum), t.room[:0]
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

func (r *replay) cost(t *task) int {
	if t.id.IsCombine() {
		return len(r.inputs[t.id.Index()])
	}
	return 1
}

// hasRead reports whether the owner was ever given the task's keys.
func (r *replay) hasRead(owner reader, t *task) bool {
	return slices.ContainsFunc(t.attempts, func(a attempt) bool { return r.owners.root(a.reader) == owner })
}

// standing returns the owner's first attempt at the task that still counts, and how many it has.
func (r *replay) standing(owner reader, t *task) (first *attempt, n int) {
	for i := range t.attempts {
		if a := &t.attempts[i]; a.stage != discounted && r.owners.root(a.reader) == owner {
			if n++; n == 1 {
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
