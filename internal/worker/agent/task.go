package agent

import (
	"slices"
	"sync"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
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
	ready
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
func (n *tally) queued() int { return n[awaited] + n[deferred] + n[ready] }

// owed counts the tasks whose reports the ledger has yet to get.
func (n *tally) owed() int { return n.queued() + n[missing] + n[running] + n[finished] + n[reported] }

// A task is one grant, from its arrival until the ledger has its report. The agent's lock guards what changes.
type task struct {
	exchange.Grant
	lane       *lane
	job, input ident.Job
	function   spec.Spec

	stage stage
	// readyAt is when it last joined the queue.
	readyAt moment
	// prompt tasks belong to a job that is near its end.
	prompt bool
	// record holds what has come of its size bytes, which are counted in Agent.recordBytes. A core takes it away while the task runs.
	record *scratch
	size   int64
	// inflated is the length of the plaintext, once the record has been found to be compressed.
	inflated int64
	// missingSince is when its input first failed, or zero.
	missingSince moment
	// failedAt is the same, but a refusal does not renew it.
	failedAt moment
	// refused is the last wire.Piece.Refused for its input.
	refused bool
	// run is set while it is running.
	run    *run
	report exchange.Report
}

func (t *task) hasInput() bool {
	return t.Task.IsCombine() || t.record != nil && int64(len(t.record.bytes)) == t.size
}

// buffers is the most memory that opening the record takes: the packed plaintext, and what that inflates to.
func (t *task) buffers() int64 { return t.size + t.inflated }

// workspace is the memory that running the task needs beside its record. The packed plaintext has gone before its module runs.
func (t *task) workspace() int64 {
	return max(t.buffers(), max(t.size, t.inflated)+t.function.ModuleMemory()-t.sharedBytes())
}

// urgency orders the queue. A job waits on its combines, and on whatever it deals last.
func (t *task) urgency() int {
	switch {
	case t.Task.IsCombine():
		return 2
	case t.prompt:
		return 1
	}
	return 0
}

// enqueue lets a task pass the less urgent ones, unless they have waited long. Otherwise one job's stream of combines
// could hold up another's groups until their shard gave them to others too.
func enqueue(queue []*task, t *task, now moment) []*task {
	i := len(queue)
	for i > 0 && queue[i-1].urgency() < t.urgency() && now-queue[i-1].readyAt < longestQueue {
		i--
	}
	t.readyAt = now
	return slices.Insert(queue, i, t)
}

// move is the only way in which a task's stage changes, so that the tallies and the queue agree with it.
func (a *Agent) move(t *task, to stage) {
	switch t.stage {
	case ready:
		i := slices.Index(a.queue, t)
		a.queue = slices.Delete(a.queue, i, i+1)
	case running:
		t.run.stop()
		t.run = nil
	}
	a.tally[t.stage]--
	t.lane.tally[t.stage]--
	a.tally[to]++
	t.lane.tally[to]++
	if t.stage = to; to == ready {
		a.queue = enqueue(a.queue, t, a.now())
	} else if to == gone || to == deferred || to >= finished {
		a.freeRecord(t)
	}
}

// settle gives a task its report.
func (a *Agent) settle(t *task, report exchange.Report, now moment) {
	report.Job, report.Task = t.job, t.Task
	t.report = report
	a.move(t, finished)
	if t.lane.reportAt = min(t.lane.reportAt, now+reportWithin); t.urgency() > 0 || report.Failure.Untried() {
		t.lane.reportAt = now
	}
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

// A scratch is a buffer from a pool that all of a process's agents share.
type scratch struct {
	bytes []byte
	docs  [][]byte
}

const largestPooled = 1 << 20

var scratches = sync.Pool{New: func() any { return new(scratch) }}

func newScratch() *scratch { return scratches.Get().(*scratch) }

func (s *scratch) release() {
	if s != nil && cap(s.bytes) <= largestPooled {
		s.bytes = s.bytes[:0]
		scratches.Put(s)
	}
}
