package agent

import (
	"slices"
	"time"

	"capline/internal/proto/exchange"
	"capline/internal/worker/runner"
)

// A stage is how far a task has got.
type stage uint8

const (
	// gone tasks are not held, or not yet.
	gone stage = iota
	// awaited tasks have their record on its way.
	awaited
	// missing tasks lack a record or module that the placer did not deliver, and deferred ones a record
	// that there was no memory for. Both are asked for again.
	missing
	deferred
	// running tasks are with the runner, in its queue or on its cores.
	running
	finished
	// reported tasks are in their lane's open request.
	reported
	// withheld tasks are those that Hooks.Attempt keeps from being reported.
	withheld
	stages
)

// A tally counts tasks by stage.
type tally [stages]int

// queued counts the tasks that will start without another request.
func (a *Agent) queued() int { return a.tally[awaited] + a.tally[deferred] + a.runner.Queued() }

// held counts those, and the ones that have started.
func (a *Agent) held() int { return a.runner.Started() + a.queued() }

// owed counts the tasks whose reports the ledger has yet to get.
func (n *tally) owed() int {
	return n[awaited] + n[deferred] + n[missing] + n[running] + n[finished] + n[reported]
}

// work is the runner's part of a task.
type work = runner.Task

// A task is one grant, from its arrival until the ledger has its report. The agent's lock guards what changes.
type task struct {
	work
	lane  *lane
	stage stage
	// toldFrom is when letters begin to tell its progress.
	toldFrom moment
	// missingSince is when its input first failed, or zero.
	missingSince moment
	// failedAt is the same, but a refusal does not renew it.
	failedAt moment
	// refused is the last wire.Piece.Refused for its input.
	refused bool
	report  exchange.Report
	// uploaded is how much the ledger has of the report's records.
	uploaded int
	// stalled is set if the ledger has them all or took no more, so that the wait is not the line's.
	stalled bool
	// doubted is set if its report was on its way when it was distrusted.
	doubted bool
}

// move is the only way in which a task's stage changes, so that the tallies and the runner agree with it.
func (a *Agent) move(t *task, to stage) {
	if t.stage == running {
		a.runner.Drop(&t.work)
	}
	a.uplink.count(t, to)
	a.tally[t.stage]--
	t.lane.tally[t.stage]--
	a.tally[to]++
	t.lane.tally[to]++
	t.stage = to
	if to == running {
		a.runner.Enqueue(&t.work)
	} else if to == gone || to == deferred || to >= finished {
		a.runner.FreeRecord(&t.work)
	}
	if to == gone {
		if slices.Contains(t.lane.hidden, t.Job) {
			a.runner.Shelve(&t.work)
		}
		a.runner.Close(&t.work)
	}
}

// settle gives a task its report.
func (a *Agent) settle(t *task, report exchange.Report, now moment) {
	report.Job, report.Task = t.Job, t.Task
	t.report = report
	a.move(t, finished)
	wait := a.resultsWait()
	if report.Failure.Untried() || a.uplink.waiting > a.uplink.letter/2 {
		wait = 0
	} else if t.Urgency() > 0 {
		wait = a.urgentWait()
	}
	t.lane.reportAt = min(t.lane.reportAt, now+wait)
}

// urgentWait is how long an urgent result waits for tasks that are nearly done. Behind its letter they would wait a whole round trip.
func (a *Agent) urgentWait() time.Duration {
	if a.pace.task == 0 || !a.pace.soonDone(a.held(), 1) {
		return 0
	}
	return min(a.pace.roundTrip, batchTime) / 2
}

// resultsWait is how long a result waits for others. At a crowded placer that is until the machine must write in any case.
func (a *Agent) resultsWait() time.Duration {
	if a.link != nil && a.link.crowded {
		return exchange.StillEvery
	}
	return reportWithin
}

func (a *Agent) giveBack(t *task, why exchange.Failure, now moment) {
	a.settle(t, exchange.Report{Failure: why}, now)
}

// giveBackAll gives back the unfinished tasks that are chosen.
func (a *Agent) giveBackAll(chosen func(*task) bool, now moment) {
	for _, l := range a.lanes {
		for _, t := range l.tasks {
			if t.stage < finished && chosen(t) {
				a.giveBack(t, exchange.Disowned, now)
			}
		}
	}
}

// Finished implements runner.Holder, as do the methods below.
func (t *task) Finished(report exchange.Report, now moment) {
	a := t.lane.agent
	if !report.Failure.Untried() {
		// A combine takes milliseconds where a group may take minutes, and a slow machine would then fill its hands with groups.
		if !t.Task.IsCombine() {
			learn(&a.pace.task, time.Duration(report.WorkedMicros)*time.Microsecond)
		}
		if t.missingSince != 0 {
			t.lane.refetches = 0
		}
	}
	a.settle(t, report, now)
}

func (t *task) Missing(now moment) { t.lane.agent.miss(t, now) }
func (t *task) Evicted()           { t.lane.agent.move(t, deferred) }
func (t *task) Withheld()          { t.lane.agent.move(t, withheld) }

// Advanced ends a spell of failing input, so that a later one has its own time. A record's mere arrival must not, since it may be damaged each time.
func (t *task) Advanced() {
	if t.missingSince != 0 {
		t.missingSince, t.failedAt, t.lane.refetches = 0, 0, 0
	}
}

// Resumed has the shard told at once, since it may be about to give the task to another.
func (t *task) Resumed() { t.toldFrom, t.lane.ungreeted = 0, true }
