package runner

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/keys"
	"capline/internal/proto/spec"
	"capline/internal/worker/brake"
	"capline/internal/worker/fetcher"
	"capline/internal/worker/function"
	"capline/internal/worker/loop"
	"capline/internal/worker/saved"
	"capline/internal/worker/scratch"
)

// A run is one go at a task. It has the task's record and workspace until it ends, even if the task is dropped.
type run struct {
	runner *Runner
	ctx    context.Context
	stop   context.CancelFunc
	task   *Task
	record *scratch.Buffer
	// size, workspace and overhead are the memory that is set aside for it. buffers is the part of the workspace
	// that is in this process, and opened the length of its plaintext.
	size, workspace, overhead, buffers, opened int64
	// compilesAgain is set if its module had been dropped, and resumes if the task has saved work.
	compilesAgain, resumes bool
	// fits is false if its record has shown that the machine has no room for its result.
	fits bool

	// keptData, if the function has data, reports that the file has been right until now.
	keptData func() bool
	program  function.Function
	report   exchange.Report
	withheld bool
	// resultBytes is the length of its result before sealing.
	resultBytes int64
	// missing is why the input was not at hand after all, and fault any other error that is not the function's result.
	missing, fault error

	// The loop's lock guards the rest. A run has a core unless its pieces have, and has begun once its group is open.
	hasCore, begun bool
	// hasCutIn is set for a combine that took its core from another step.
	hasCutIn bool
	stint
	// worked is the time of its finished work, savedWork the part that has gone to the disk, and longest its longest step.
	worked, savedWork, longest time.Duration
	unsaved                    []saved.Piece
	// bytes is the weight of its documents, and doneBytes that of the finished ones.
	bytes, doneBytes int64
	spread
}

func (r *run) takeCore(now loop.Moment) {
	r.hasCore, r.runner.busy = true, r.runner.busy+1
	r.restart(now)
}

func (r *run) leaveCore(now loop.Moment) {
	r.countOwnWork(now)
	r.hasCore = false
	r.runner.freeCore(now)
}

// countOwnWork counts the time that the run has had a core.
func (r *run) countOwnWork(now loop.Moment) {
	took := r.spent(now)
	r.restart(now)
	r.worked, r.longest = r.worked+took, max(r.longest, took)
	r.runner.totals.Busy += took
}

// start takes a task from the queue and gives it a core, if there is memory for it.
func (m *Runner) start(place int) *run {
	t := m.queue[place]
	if !m.hasProcessesFor(t) {
		return nil
	}
	workspace, overhead := t.workspace(), m.config.Loader.Overhead(t.Function)+m.resultBytes(t)
	modules := m.config.Loader.Claimed(func(module spec.Hash) bool { return module == t.Function.Module || m.isRunning(module) })
	if m.taskBytes = t.Size + workspace + overhead; m.toStart(t)+overhead+modules > m.freeMemory() {
		awaitsUpload := m.unsentBytes > 0 && t.Size+m.toStart(t)+m.resultBytes(t) > m.config.Memory-m.unsentBytes
		if len(m.runs) > 0 || awaitsUpload {
			return nil
		}
		m.makeRoom(t)
	}
	r := &run{runner: m, task: t, record: t.Record, size: t.Size, workspace: workspace, overhead: overhead, buffers: t.buffers()}
	r.resumes = t.hasSaved && !m.distrusted[t.savedName()]
	r.ctx, r.stop = context.WithCancel(brake.With(m.loop.Ctx, &r.brake))
	r.takeCore(m.loop.Now())
	t.run, t.Record, m.workspaceBytes = r, nil, m.workspaceBytes+workspace+overhead
	m.bufferBytes += r.buffers
	m.countReader(t, 1)
	if r.fits = m.Fits(t); r.fits {
		r.compilesAgain = m.takeTurn(t)
	}
	m.queue, m.runs = slices.Delete(m.queue, place, place+1), append(m.runs, r)
	m.pressLoader()
	return r
}

func (r *run) perform() {
	r.runner.letGo(0) // Its room may be that of a result which has just left.
	space := scratch.New()
	r.missing = r.attempt(space)
	if cap(space.Bytes) > scratch.LargestPooled {
		clear(space.Docs) // so that nothing keeps the plaintext's memory
		*space = scratch.Buffer{}
	}
	space.Release()
	r.runner.letGo(r.buffers + r.resultBytes)
}

// conclude takes back what a run had, and moves its task on.
func (r *run) conclude(now loop.Moment) {
	m, t, err := r.runner, r.task, r.missing
	m.freeCore(now)
	m.workspaceBytes -= r.workspace + r.overhead
	m.runs, m.bufferBytes = without(m.runs, r), m.bufferBytes-r.buffers
	m.countReader(t, -1)
	if r.hasCutIn {
		m.noteCutIn(r, now)
	}
	damaged := errors.Is(err, keys.ErrDamaged)
	if damaged || errors.Is(err, function.ErrWrongModule) {
		m.machine.DoubtPlacer()
	}
	if damaged || t.run != r {
		r.record.Release()
		m.recordBytes -= r.size
	} else {
		t.Record = r.record
	}
	switch {
	case t.closed:
		m.Close(t)
	case t.run != r || m.loop.Ctx.Err() != nil:
	case errors.Is(err, keys.ErrNotAdmitted) && m.Fits(t):
		m.Drop(t)
		m.Enqueue(t)
	case errors.Is(err, keys.ErrNotAdmitted):
		t.Holder.Finished(exchange.Report{Failure: exchange.NoRoom}, now)
	case err != nil:
		t.Holder.Missing(now)
	case r.fault != nil:
		m.blame(r, now)
	case r.withheld:
		t.Holder.Withheld()
	default:
		if m.totals.Bytes += uint64(r.opened); !r.report.Failure.Untried() {
			m.noteGoodWork(t)
		}
		m.notePace(r)
		m.holdRecords(t, r.report.Chunk)
		t.Holder.Finished(r.report, now)
	}
}

var errDataChanged = errors.New("the function's data changed on the disk")

// attempt fills in the run's outcome. It fails if the task's input is not at hand after all.
func (r *run) attempt(space *scratch.Buffer) error {
	m, t := r.runner, r.task
	if !r.fits {
		return keys.ErrNotAdmitted
	} else if err := r.load(); err != nil {
		return err
	}
	var docs [][]byte
	if !t.Task.IsCombine() {
		plaintext, echo, err := keys.GroupKey(t.Key).OpenIf(space.Bytes[:0], r.record.Bytes, r.widen)
		if err != nil {
			return err
		}
		defer clear(plaintext)
		space.Bytes, r.report.InputEcho = plaintext, echo
		if r.opened = int64(len(plaintext)); r.size > scratch.LargestPooled {
			r.record.Bytes = nil // Its room is what a sandbox's overhead takes on a machine that has no other.
			m.letGo(r.size)
		}
		if space.Docs, err = function.DecodeGroup(space.Docs, plaintext); err != nil {
			r.program = failing{err}
		}
		docs = space.Docs
	}
	result := r.begin(docs, r.readSaved())
	if result == nil {
		result = r.computeAsTold(docs)
	}
	return r.finish(result)
}

// begin starts the run's clock, and takes up its saved work. It returns the result, if that is among it.
func (r *run) begin(docs [][]byte, found []saved.Piece) (result []byte) {
	m, t := r.runner, r.task
	m.loop.Lock()
	defer m.loop.Unlock()
	for _, doc := range docs {
		r.bytes += weight(doc)
	}
	if t.inPieces && docs != nil {
		r.divide(docs, found)
	}
	for _, p := range found {
		if p.Place == saved.Result {
			result, r.worked, r.longest = p.Bytes, p.Took, cmp.Or(r.longest, p.Took)
		}
	}
	r.begun, r.savedWork, t.opened = true, r.worked, true
	r.restart(m.loop.Now())
	m.StartTasks() // It can be halted now.
	if len(found) > 0 && t.run == r {
		t.Holder.Resumed()
	}
	return result
}

// computeAsTold lets Config.Attempt stand in for compute.
func (r *run) computeAsTold(docs [][]byte) (result []byte) {
	reported := true
	if hook := r.runner.config.Attempt; hook != nil {
		result, r.report.Failure, reported = hook(r.ctx, r.task.Job, r.task.Task, func() ([]byte, exchange.Failure) { return r.compute(docs) })
	} else {
		result, r.report.Failure = r.compute(docs)
	}
	r.withheld = !reported
	return result
}

// finish completes the report. The result is saved too, since the servers may be away for longer than the machine stays.
func (r *run) finish(result []byte) error {
	err := r.checkData()
	m, t, sound := r.runner, r.task, err == nil && !r.withheld && r.report.Failure == exchange.NoFailure
	var due parcel
	m.loop.Lock()
	r.countOwnWork(m.loop.Now())
	dropped := r.dropPieces()
	r.waiting = nil // Config.Attempt may have run none, and the plaintext is about to go.
	r.report.WorkedMicros, r.report.LongestMicros = uint64(r.worked.Microseconds()), uint64(r.longest.Microseconds())
	if sound {
		due = r.addUnsaved(saved.Piece{Place: saved.Result, Took: r.worked, Bytes: result})
	}
	m.loop.Unlock()
	if sound {
		r.resultBytes = int64(len(result))
		m.letGo(max(dropped, r.resultBytes)) // what it was made from
		r.save(due)
		r.report.Sealed, r.report.Chunk = t.seal(result)
		r.report.Faulty = function.Faulty(t.Function, result)
	}
	return err
}

func (r *run) checkData() error {
	if r.keptData != nil && !r.keptData() {
		return errDataChanged
	}
	return nil
}

func (r *run) load() error {
	m, t := r.runner, r.task
	if r.compilesAgain {
		defer m.loop.Change(func() { m.noteCompiling(-1, m.loop.Now()) })
	}
	var program function.Program
	var data string
	var err error
	if !t.Function.Data.IsZero() {
		data, r.keptData, err = m.supplies.Data(r.ctx, t.Job, t.Function.Data)
	}
	if err == nil {
		program, err = m.config.Loader.LoadFor(r.ctx, t.Job, t.Function, func(ctx context.Context) ([]byte, error) { return m.supplies.Module(ctx, t.Job, t.Function.Module) }, data, t.Params)
	}
	switch {
	case r.ctx.Err() != nil:
		return r.ctx.Err()
	case errors.Is(err, fetcher.ErrNoModule) || errors.Is(err, function.ErrWrongModule):
		return err
	case err != nil:
		r.program = failing{err}
	default:
		r.program = function.ForInput(program, int(r.size))
	}
	return nil
}

// widen sets aside the memory by which a compressed group needs more than was thought, if it is free.
func (r *run) widen(plaintext int) bool {
	m, t := r.runner, r.task
	m.loop.Lock()
	defer m.loop.Unlock()
	overhead := r.overhead - m.resultBytes(t)
	t.inflated = int64(plaintext)
	overhead += m.resultBytes(t)
	more := t.workspace() + overhead - r.workspace - r.overhead
	if m.taskBytes = t.Size + t.workspace() + overhead; more > max(0, m.freeMemory()) || !m.Fits(t) {
		return false
	}
	r.workspace, r.overhead, m.workspaceBytes = t.workspace(), overhead, m.workspaceBytes+more
	r.buffers, m.bufferBytes = t.buffers(), m.bufferBytes+t.buffers()-r.buffers
	m.pressLoader()
	return true
}

// compute runs the function on a combine's inputs, or on a group's documents.
func (r *run) compute(docs [][]byte) (result []byte, _ exchange.Failure) {
	var err error
	switch {
	case r.task.Task.IsCombine():
		result, err = r.combine()
	case r.task.inPieces:
		result, err = r.runPieces()
	default:
		result, err = r.program.Run(r.ctx, docs)
	}
	failure := function.FailureOf(err)
	switch failure {
	case exchange.Disowned:
		r.fault = err
	case exchange.NoRoom:
		r.runner.loop.Log.Warn("giving a task back", "job", r.task.Job, "reason", err)
	}
	return result, failure
}

func (r *run) combine() ([]byte, error) {
	results := make([][]byte, len(r.task.Inputs))
	for i, input := range r.task.Inputs {
		var err error
		if results[i], err = keys.ResultKey(input.Key).Open(r.task.Job, ident.GroupTask(input.Group), input.Sealed); err != nil {
			return nil, function.ErrBadInput
		}
	}
	return r.program.Combine(r.ctx, results)
}

// failing stands for a function that could not be loaded, or whose input could not be decoded.
type failing struct{ err error }

func (f failing) Run(context.Context, [][]byte) ([]byte, error)      { return nil, f.err }
func (f failing) RunPiece(context.Context, []byte) ([]byte, error)   { return nil, f.err }
func (f failing) Assemble(context.Context, [][]byte) ([]byte, error) { return nil, f.err }
func (f failing) Combine(context.Context, [][]byte) ([]byte, error)  { return nil, f.err }
