package job

import (
	"bytes"
	"slices"

	"capline/internal/migrate/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/transcript"
)

// A task is given up when it needs another reader after this many faults on proven machines, or this many readers of any kind.
// Fewer would give up sound tasks where a third of the fleet lies.
const (
	MaxFaults  = 11
	MaxReaders = 24
)

// A Bearing is what a report says of the machine that sent it.
type Bearing uint8

// The bearings.
const (
	Untold Bearing = iota
	// Agreed results match another owner's.
	Agreed
	// Odd reports show that the machine is of little use to this job for now, though it may be to others.
	Odd
	// Shared reports are of a time limit, on a task that others could not do either.
	// Giving back is never shared: a larger machine may only be away, and the task must keep readers for it.
	Shared
)

// Report takes the outcome of a task that the enrollment's machine was dealt. Only an owner's first report counts.
// A machine is proven if it has done good work and nothing stands against it.
func (j *Job) Report(e ident.Enrollment, machine ident.Machine, proven bool, report *exchange.Report) (bearing Bearing) {
	id := report.Task
	if j.misfit(report.Failure) && j.failing == "" {
		bearing = Odd
		another := func(a attempt) bool { return a.unanswered() && j.owner(a.enrollment()) != j.owner(e) }
		if report.Failure == exchange.TimeLimit && slices.ContainsFunc(j.attempts(id), another) {
			bearing = Shared
		}
	}
	if report.Failure == exchange.Disowned {
		// A job that fits on nobody's machine must be held, or it would bench them all for every other job.
		if j.world.Rules >= SecondRules && j.held(e, id) != nil {
			j.noteFailure(j.owner(e), proven, exchange.Disowned)
		}
		j.Lapse(e, id)
		return bearing
	}
	a := j.attemptOf(j.owner(e), id)
	if j.Ended() || a == nil || !a.awaited() || j.peek(id).verdict == split {
		return bearing
	}
	if a.stage() == lapsed && (j.world.Rules < ThirdRules || j.task(id).verdict.needsWork()) {
		j.unanswered -= int64(j.cost(id))
	}
	if !proven || j.health.discordant() {
		a.word |= unproven
	}
	if report.Failure != exchange.NoFailure {
		j.fail(e, machine, id, a, report.Failure)
	} else {
		bearing = j.record(e, machine, id, a, report.Sealed)
	}
	j.settle(id)
	j.finishIfDone()
	return bearing
}

// misfit reports whether a failure may mean only that the machine is too small or too slow for this job.
func (j *Job) misfit(failure exchange.Failure) bool {
	return j.world.Rules >= ThirdRules && (failure == exchange.Disowned || failure == exchange.TimeLimit)
}

func (j *Job) record(e ident.Enrollment, machine ident.Machine, id ident.Task, a *attempt, sealed []byte) Bearing {
	attempts := j.attempts(id)
	earlier, agreed := 0, false
	for _, other := range attempts {
		// A void attempt keeps its answer, since that may be the accepted one.
		if other.stage() == reported || other.stage() == void && other.answer != noAnswer {
			if earlier++; !agreed && bytes.Equal(j.answers.sealed(other.answer), sealed) {
				a.answer, agreed = other.answer, true
			}
		}
	}
	if !agreed {
		place, fits := j.answers.add(machine, sealed)
		if !fits {
			j.fail(e, machine, id, a, exchange.ResultTooLarge)
			return Untold
		}
		a.answer = place
	}
	a.setStage(reported)
	j.noteAttempt(transcript.Report, e, id, answerNumber(attempts, a.answer))
	if j.noteReporter(j.owner(e)); j.early() {
		a.word |= unproven
	}
	if earlier == 1 {
		j.noteComparison(attempts, agreed)
	}
	switch {
	case j.world.Rules < ThirdRules:
	case agreed:
		return Agreed
	case earlier > 1 && !j.tolerated && !j.lags(e) && j.awaits(j.health.ReportingOwners):
		return Odd
	}
	return Untold
}

// noAnswer is the answer of a void attempt that never reported.
const noAnswer = ^uint32(0)

// answerNumber ranks an answer among a task's distinct answers by age, so that it never changes.
func answerNumber(attempts []attempt, answer uint32) uint32 {
	var older []uint32
	for _, a := range attempts {
		if (a.stage() == reported || a.stage() == void) && a.answer < answer && !slices.Contains(older, a.answer) {
			older = append(older, a.answer)
		}
	}
	return uint32(len(older))
}

func (j *Job) fail(e ident.Enrollment, machine ident.Machine, id ident.Task, a *attempt, failure exchange.Failure) {
	if j.misfit(failure) {
		machine = 0
	}
	a.answer = uint32(machine)<<8 | uint32(failure)
	a.setStage(failed)
	j.noteAttempt(transcript.Fail, e, id, uint32(failure))
	j.noteUnanswered(e, id)
	j.noteFailure(j.owner(e), !a.has(unproven), failure)
}

// A tally sums up a task's attempts.
type tally struct {
	// leader is an attempt with the most common answer, which votes owners have given.
	leader, votes int
	holding       int
	// faults counts failures, and reports that differ from the leader's. excused is at least those of unproven machines.
	faults, excused int
	failure         exchange.Failure
}

func count(attempts []attempt) tally {
	t := tally{failure: exchange.Disowned}
	failures := 0
	for i, a := range attempts {
		if a.has(unproven) {
			t.excused++
		}
		switch a.stage() {
		case holding:
			t.holding++
		case failed:
			failures++
			t.failure = exchange.Failure(a.answer & 0xff)
		case reported:
			t.faults++
			if n := votesFor(attempts, a.answer); n > t.votes {
				t.leader, t.votes = i, n
			}
		}
	}
	if t.faults -= t.votes; t.faults > failures {
		t.failure = exchange.Disagreed
	}
	t.faults += failures
	return t
}

func votesFor(attempts []attempt, answer uint32) int {
	votes := 0
	for _, a := range attempts {
		if a.stage() == reported && a.answer == answer {
			votes++
		}
	}
	return votes
}

// settle brings a task's verdict and cards in line with its attempts. Every change to an attempt ends here.
func (j *Job) settle(id ident.Task) {
	t := j.task(id)
	attempts := j.peekAttempts(t)
	tally := count(attempts)
	switch t.verdict {
	case open:
		if tally.votes >= j.quorum() && !j.Ended() {
			j.accept(id, tally.leader)
		}
	case accepted, rechecking:
		j.rejudge(id, votesFor(attempts, attempts[t.decided].answer), tally.votes)
	}
	if j.Ended() {
		return
	}
	wanted := 0
	if t.verdict.needsWork() {
		wanted = max(0, j.quorum()-tally.votes-tally.holding)
	}
	if wanted > 0 && (tally.faults-tally.excused >= MaxFaults || len(attempts)+wanted > MaxReaders) {
		j.giveUp(id, tally.failure)
		return
	}
	if wanted > 0 && t.verdict == open && j.cost(id) > 1 && tally.faults >= splitFaults {
		j.faulty = append(j.faulty, id)
		return
	}
	if wanted > 0 && len(attempts) > j.quorum() {
		j.noteTrouble(uint8(len(attempts) - j.quorum() - 1))
	}
	j.setCards(id, wanted)
}

func (j *Job) accept(id ident.Task, leader int) {
	t := j.task(id)
	attempts := j.peekAttempts(t)
	t.decided = uint8(leader)
	j.setVerdict(id, accepted)
	answer := attempts[leader].answer
	j.note(transcript.Event{Kind: transcript.Accept, Task: id, Number: answerNumber(attempts, answer)})
	if len(attempts) >= j.quorum()+rescueAfter && j.world.Rules >= ThirdRules {
		j.health.RescuedAt = j.world.Now
	}
	for _, a := range attempts {
		if a.stage() == reported && a.answer != answer {
			j.world.Refuted = append(j.world.Refuted, j.answers.machine(a.answer))
		} else if machine := ident.Machine(a.answer >> 8); a.stage() == failed && machine != 0 {
			j.world.Refuted = append(j.world.Refuted, machine)
		}
	}
	if id.IsCombine() {
		j.acceptedCombines++
		return
	}
	j.acceptedGroups++
	j.pool(id.Index())
}

// rejudge follows the support for a result that is already accepted. Its bytes stay, whatever happens.
func (j *Job) rejudge(id ident.Task, votes, mostVotes int) {
	t := j.task(id)
	switch {
	case votes >= j.quorum():
		j.setVerdict(id, accepted)
	case mostVotes >= j.quorum():
		j.dispute(id)
	case t.verdict == accepted:
		j.setVerdict(id, rechecking)
		j.doubted = append(j.doubted, id)
		// Attempts that were still out when the result was accepted have had no deadline since.
		for _, a := range j.attempts(id) {
			if a.stage() == holding {
				j.Overdue(a.enrollment(), id)
			}
		}
	}
}

func (j *Job) dispute(id ident.Task) {
	j.setVerdict(id, disputed)
	j.doubted = append(j.doubted, id)
	j.note(transcript.Event{Kind: transcript.Dispute, Task: id})
	j.newDispute = true
	j.notice++
}

func (j *Job) giveUp(id ident.Task, failure exchange.Failure) {
	j.setCards(id, 0)
	t := j.task(id)
	if t.verdict == rechecking {
		j.dispute(id)
		return
	}
	t.decided = uint8(failure)
	j.setVerdict(id, givenUp)
	j.note(transcript.Event{Kind: transcript.GiveUp, Task: id, Number: uint32(failure)})
	j.noteGivenUp(failure)
	if !id.IsCombine() {
		j.failedGroups++
		j.formCombines()
	}
}

func (j *Job) setVerdict(id ident.Task, v verdict) {
	t, change := j.task(id), 0
	if t.verdict.needsWork() {
		change--
	}
	if t.verdict = v; v.needsWork() {
		change++
	}
	j.unsettled += change
	// Nobody will take up a settled task again. The parts of a split one inherit its attempts.
	if j.world.Rules >= ThirdRules && v != split {
		for _, a := range j.peekAttempts(t) {
			if a.unanswered() {
				j.unanswered += int64(change) * int64(j.cost(id))
			}
		}
	}
}

// result returns the accepted bytes of a task that has them.
func (ts *tasks) result(id ident.Task) []byte {
	t := ts.peek(id)
	return ts.answers.sealed(ts.peekAttempts(t)[t.decided].answer)
}
