package runner

import (
	"slices"
	"time"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/keys"
	"capline/internal/proto/spec"
	"capline/internal/worker/loop"
	"capline/internal/worker/scratch"
)

// LongestQueue is the longest that a task should wait for a core.
const LongestQueue = 2 * exchange.ResultsWait

// A Task is one grant and its input. The loop's lock guards what changes.
type Task struct {
	exchange.Grant
	Job, Input ident.Job
	Function   spec.Spec
	Params     []byte
	Shard      ident.Shard
	Machine    ident.Machine
	Holder     Holder
	// Prompt tasks belong to a job that is near its end, and First ones to a job with little work.
	Prompt, First bool
	// Record holds what has come of the record's Size bytes, from Reserve until FreeRecord. A run takes it away while it lasts.
	Record *scratch.Buffer
	Size   int64

	// readyAt is when it last joined the queue.
	readyAt loop.Moment
	// inflated is the length of the plaintext, once the record has been found to be compressed.
	inflated int64
	// documents is what its record claims, once that has come. mostMade is the length that its pieces have reached,
	// and unsent that of its large records, from its report until Close.
	documents, mostMade int
	unsent              int64
	// run is set while it is running.
	run *run
	// inPieces is set if its documents stand alone. hasSaved is set if the disk may have work of it,
	// opened once this process has read that, and closed once the machine no longer holds the task.
	inPieces, hasSaved, opened, closed bool
	// cleared, if set, is closed once the files of an earlier hold on the task are deleted.
	cleared <-chan struct{}
	// doneAtFault is the weight of the documents that were finished when its sandbox last failed.
	doneAtFault int64
	// These are as Foresee last found them.
	done         uint16
	worked, left time.Duration
}

// A Holder takes its task back from the runner, under the loop's lock. Each method but Resumed and Advanced must call Runner.Drop.
type Holder interface {
	// Finished gives the task's report, which may give it back untried.
	Finished(report exchange.Report, now loop.Moment)
	// Missing tells that the task's input was not at hand after all.
	Missing(now loop.Moment)
	// Evicted tells that the memory of the task's record goes to other work. The holder must free it, and fetch it again.
	Evicted()
	// Withheld tells that Config.Attempt keeps the task from being reported.
	Withheld()
	// Resumed tells that the task goes on from saved work.
	Resumed()
	// Advanced tells that it has finished more of its documents than ever before.
	Advanced()
}

// Name names the task among all jobs'.
func (t *Task) Name() exchange.Name { return exchange.Name{Job: t.Job, Task: t.Task} }

func (t *Task) resultKey() keys.ResultKey {
	if t.Task.IsCombine() {
		return t.Key
	}
	return keys.GroupKey(t.Key).Result(t.Job, t.Input)
}

// HasInput reports whether the task can be queued.
func (t *Task) HasInput() bool {
	return t.Task.IsCombine() || t.Record != nil && int64(len(t.Record.Bytes)) == t.Size
}

// Enqueue takes a task that has its input. StartTasks starts it.
func (m *Runner) Enqueue(t *Task) {
	if t.Record != nil {
		t.documents = keys.ClaimedDocuments(t.Record.Bytes)
	}
	m.queue = enqueue(m.queue, t, m.loop.Now())
}

// Drop takes a task out of the queue, or stops it. Its holder hears no more of that run.
func (m *Runner) Drop(t *Task) {
	if t.run == nil {
		m.queue = without(m.queue, t)
		return
	}
	t.run.stop()
	t.run = nil
}

func without[T comparable](list []T, item T) []T {
	if i := slices.Index(list, item); i >= 0 {
		return slices.Delete(list, i, i+1)
	}
	return list
}

// buffers is the most memory that opening the record takes: the packed plaintext, and what that inflates to.
func (t *Task) buffers() int64 { return t.Size + t.inflated }

// workspace is the memory that running the task needs beside its record. The packed plaintext has gone before its module runs.
func (t *Task) workspace() int64 {
	return max(t.buffers(), max(t.Size, t.inflated)+t.callBytes())
}

// callBytes is the memory of one call of its module.
func (t *Task) callBytes() int64 { return t.Function.ModuleMemory() - t.sharedBytes() }
