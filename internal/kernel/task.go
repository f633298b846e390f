package kernel

import (
	"iter"

	"capline/internal/base/paged"
	"capline/internal/proto/ident"
)

// MaxReaders is the most attempts at one task, which keeps an Answer's number within its bits.
const MaxReaders = 60

// A task is 20 bytes without pointers, so that a node can hold tens of millions.
type task struct {
	// latest is one more than the place of the task's newest attempt, or zero.
	latest uint32
	// combine is one more than the number of the combine that covers this group, or zero.
	combine uint32
	result  place
	// readers counts the attempts that were drawn for the task itself.
	readers uint8
	// fresh counts its cards in the deck, and extra those that go by lot.
	fresh, extra uint8
	verdict      Verdict
	// decided is the accepted Answer or, if the task was given up, the exchange.Failure.
	decided uint8
}

// A Verdict is where a task stands.
type Verdict uint8

// The verdicts. Nothing leads back to Open, and the three with a result lead only to each other.
const (
	Open Verdict = iota
	Accepted
	// Rechecking tasks keep their result, but a merge has left it short of independent agreement.
	Rechecking
	// Disputed tasks keep their result too, though independent owners did not confirm it.
	Disputed
	GivenUp
	// Retired is a combine that was split, or a group that a rerun leaves out.
	Retired
)

// HasResult reports whether the task has accepted bytes.
func (v Verdict) HasResult() bool { return v == Accepted || v == Rechecking || v == Disputed }

// NeedsWork reports whether a report on the task would still count.
func (v Verdict) NeedsWork() bool { return v == Open || v == Rechecking }

// An Answer numbers the distinct results reported for one task, from one. Zero is none.
type Answer uint8

// faultyAnswer is added to the number of a result that marks a document as failed.
const faultyAnswer Answer = 64

// Faulty reports whether the result marks a document as failed.
func (a Answer) Faulty() bool { return a&faultyAnswer != 0 }

// An attempt says that an enrollment was given a task's keys. The attempts are the charges.
type attempt struct {
	// word is the enrollment, above eight bits of state.
	word uint32
	task ident.Task
	// earlier is one more than the place of the task's attempt before this one, or zero.
	earlier uint32
}

// An attempt's state is pending, the Answer that it gave, failed, or one of those that are charged and have no vote.
const (
	pending = 0
	// failed attempts have no vote until their owner is handed the task again.
	failed = 127
	// void attempts were shown by a merge not to be independent.
	void = 128
	// glimpsed stands at a group for a reader of a combine over it that was split.
	glimpsed = 129
	// inherited stands at a group for a reader in an earlier run.
	inherited = 130
)

func (a *attempt) enrollment() ident.Enrollment { return ident.Enrollment(a.word >> 8) }

func (a *attempt) state() uint8 { return uint8(a.word) }

func (a *attempt) live() bool { return a.state() < void }

func (a *attempt) unanswered() bool { return a.state() == pending || a.state() == failed }

func (j *Job) setState(at int, state uint8) {
	a := j.attempts.At(at)
	a.word = a.word&^0xff | uint32(state)
}

func (j *Job) addAttempt(id ident.Task, e ident.Enrollment, state uint8) {
	t := j.task(id)
	j.attempts.Append(attempt{word: uint32(e)<<8 | uint32(state), task: id, earlier: t.latest})
	t.latest = uint32(j.attempts.Len())
}

// attemptsAt yields a task's attempts and their places, newest first. The caller must not change them through the pointer.
func (j *Job) attemptsAt(id ident.Task) iter.Seq2[int, *attempt] {
	return func(yield func(int, *attempt) bool) {
		for next := int(j.peek(id).latest); next > 0; {
			a := j.attempts.Peek(next - 1)
			if !yield(next-1, a) {
				return
			}
			next = int(a.earlier)
		}
	}
}

// An acquaintance is how an owner knows a task. Each implies no less than the one before.
type acquaintance uint8

const (
	stranger acquaintance = iota
	fromEarlierRun
	fromSplitCombine
	firstHand
)

func (j *Job) acquaintance(owner ident.Enrollment, id ident.Task) acquaintance {
	known := stranger
	for _, a := range j.attemptsAt(id) {
		switch {
		case j.owner(a.enrollment()) != owner:
		case a.state() == inherited:
			known = max(known, fromEarlierRun)
		case a.state() == glimpsed:
			known = fromSplitCombine
		default:
			return firstHand
		}
	}
	return known
}

// openAttempt returns the place of the owner's attempt at a task, if it is live and has no answer yet.
func (j *Job) openAttempt(owner ident.Enrollment, id ident.Task) (int, bool) {
	for at, a := range j.attemptsAt(id) {
		if a.unanswered() && j.owner(a.enrollment()) == owner {
			return at, true
		}
	}
	return 0, false
}

// votingAttempt is openAttempt for an owner whose report would count now.
func (j *Job) votingAttempt(e ident.Enrollment, id ident.Task) (int, bool) {
	if !j.needsWork(id) {
		return 0, false
	}
	at, found := j.openAttempt(j.owner(e), id)
	return at, found && j.attempts.Peek(at).state() == pending
}

func (j *Job) listOf(id ident.Task) *paged.List[task] {
	if id.IsCombine() {
		return &j.combines
	}
	return &j.groups
}

// peek is task for a caller that changes nothing. It is quicker, and sets nothing aside for a snapshot.
func (j *Job) peek(id ident.Task) *task { return j.listOf(id).Peek(int(id.Index())) }

func (j *Job) task(id ident.Task) *task { return j.listOf(id).At(int(id.Index())) }

// needsWork is safe for any task that a command may name.
func (j *Job) needsWork(id ident.Task) bool {
	return j.ended == 0 && j.reached(id) && j.peek(id).verdict.NeedsWork()
}

func (j *Job) reached(id ident.Task) bool {
	if id.IsCombine() {
		return int(id.Index()) < j.combines.Len()
	}
	return id.Index() < j.frontier
}
