package job

import (
	"capline/internal/base/paged"
	"capline/internal/proto/ident"
)

// tasks is who has read what, and what came of it.
type tasks struct {
	groupTasks   paged.List[task]
	combineTasks paged.List[task]
	spills       spills
	answers      answers

	// unsettled counts the tasks that are open or being rechecked.
	unsettled                                      int
	acceptedGroups, failedGroups, acceptedCombines uint32
}

// A task is 24 bytes without pointers, so that a node can hold tens of millions.
type task struct {
	inline [2]attempt
	// combine is one more than the number of the combine that covers this group, or zero.
	combine uint32
	count   uint8
	// cards counts the task's cards that are in the deck or waiting to go in.
	cards   uint8
	verdict verdict
	// decided is the attempt whose answer was accepted or, if the task was given up, the exchange.Failure.
	decided uint8
}

type verdict uint8

const (
	open verdict = iota
	accepted
	// rechecking tasks keep their accepted result, but a merge has left it short of independent agreement.
	rechecking
	disputed
	givenUp
	// split combines have been replaced by smaller ones.
	split
)

func (v verdict) hasResult() bool { return v == accepted || v == rechecking || v == disputed }

func (v verdict) needsWork() bool { return v == open || v == rechecking }

// An attempt is one enrollment's reading of a task. It is never removed: the attempts are the charges.
// An owner has at most one attempt at a task that is not void.
type attempt struct {
	// word is the enrollment, above eight bits of flags and stage.
	word uint32
	// answer is where the reported result is kept or, after a failure, the machine to blame, if any, above eight bits of exchange.Failure.
	answer uint32
}

type stage uint32

const (
	holding stage = iota
	// lapsed attempts are no longer waited for, though a late report still counts.
	lapsed
	failed
	reported
	// void attempts are still charged, but a merge showed that they are not independent.
	void

	stageMask = 1<<3 - 1
	// handedOver is set once another machine of the owner has been given the attempt.
	handedOver = 1 << 3
	// lastChance is set once the owner has taken the task up again after failing it.
	lastChance = 1 << 4
	// unproven marks a report from a machine that had not shown that it works, and so says little about the task.
	unproven = 1 << 5
	flagBits = 8
)

func newAttempt(e ident.Enrollment) attempt { return attempt{word: uint32(e) << flagBits} }

func (a attempt) enrollment() ident.Enrollment { return ident.Enrollment(a.word >> flagBits) }

func (a attempt) stage() stage { return stage(a.word & stageMask) }

func (a *attempt) setStage(s stage) { a.word = a.word&^stageMask | uint32(s) }

func (a attempt) has(flag uint32) bool { return a.word&flag != 0 }

// awaited attempts may still be reported.
func (a attempt) awaited() bool { return a.stage() == holding || a.stage() == lapsed }

func (a attempt) unanswered() bool { return a.stage() == lapsed || a.stage() == failed }

// retakable attempts may be drawn again by their owner, free.
func (a attempt) retakable() bool {
	return a.stage() == lapsed || a.stage() == failed && !a.has(lastChance)
}

func (ts *tasks) listOf(id ident.Task) *paged.List[task] {
	if id.IsCombine() {
		return &ts.combineTasks
	}
	return &ts.groupTasks
}

// peek is task for a caller that changes nothing. It is quicker, and sets nothing aside for a snapshot.
func (ts *tasks) peek(id ident.Task) *task { return ts.listOf(id).Peek(int(id.Index())) }

func (ts *tasks) task(id ident.Task) *task { return ts.listOf(id).At(int(id.Index())) }

// attempts returns the task's attempts, which the caller may change in place.
func (ts *tasks) attempts(id ident.Task) []attempt {
	t := ts.task(id)
	if t.spilled() {
		return ts.spills.of(t).attempts
	}
	return t.inline[:t.count]
}

// peekAttempts is attempts for a caller that changes none, and is done with them before anything else does.
func (ts *tasks) peekAttempts(t *task) []attempt {
	if t.spilled() {
		return ts.spills.list.Peek(t.spillPlace()).attempts
	}
	return t.inline[:t.count]
}

func (ts *tasks) addAttempt(id ident.Task, a attempt) {
	t := ts.task(id)
	switch {
	case t.spilled():
		s := ts.spills.of(t)
		s.attempts = append(s.attempts, a)
	case int(t.count) == len(t.inline):
		ts.spills.add(id, t, []attempt{t.inline[0], t.inline[1], a})
	default:
		t.inline[t.count] = a
	}
	t.count++
}

// attemptOf returns the owner's attempt at a task, preferring one that is not void, or nil if it has not read the task.
func (j *Job) attemptOf(owner ident.Enrollment, id ident.Task) *attempt {
	found := -1
	for i, a := range j.peekAttempts(j.peek(id)) {
		if j.owner(a.enrollment()) == owner {
			if found = i; a.stage() != void {
				break
			}
		}
	}
	if found < 0 {
		return nil
	}
	return &j.attempts(id)[found]
}

// crosses reports whether an owner who worked on this task would be on both sides of a combine:
// reading a group, and combining it.
func (j *Job) crosses(owner ident.Enrollment, id ident.Task) bool {
	if !id.IsCombine() {
		covering := j.peek(id).combine
		return covering != 0 && j.attemptOf(owner, ident.CombineTask(covering-1)) != nil
	}
	for _, group := range j.inputs(id) {
		if j.attemptOf(owner, ident.GroupTask(group)) != nil {
			return true
		}
	}
	return false
}

// cost is how many groups a new reader of the task is charged for.
func (j *Job) cost(id ident.Task) uint32 {
	if id.IsCombine() {
		return j.spans[id.Index()].length
	}
	return 1
}
