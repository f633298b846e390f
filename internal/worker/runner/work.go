package runner

import (
	"context"
	"errors"
	"slices"
	"time"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/keys"
	"capline/internal/proto/spec"
	"capline/internal/worker/fetcher"
	"capline/internal/worker/function"
	"capline/internal/worker/loop"
	"capline/internal/worker/scratch"
)

// A run is one core's go at a task. It has the task's record and workspace until it ends, even if the task is dropped.
type run struct {
	runner *Runner
	ctx    context.Context
	stop   context.CancelFunc
	task   *Task
	record *scratch.Buffer
	// size, workspace and overhead are the memory that is set aside for it. buffers is the part of the workspace
	// that is in this process, and opened the length of its plaintext.
	size, workspace, overhead, buffers, opened int64
	// compilesAgain is set if its module had been dropped.
	compilesAgain bool

	// keptData, if the function has data, reports that the file has been right until now.
	keptData func() bool
	program  function.Function
	report   exchange.Report
	withheld bool
	took     time.Duration
	// fault is an error that is not the function's result.
	fault error
}

// StartTasks gives each free core a task, as far as memory allows.
func (m *Runner) StartTasks() {
	for r := m.nextRun(); r != nil; r = m.nextRun() {
		m.loop.Go(func() { m.work(r) })
	}
	if hook := m.config.Busy; hook != nil && m.busy != m.shownBusy {
		m.shownBusy = m.busy
		hook(m.busy)
	}
}

// nextRun takes the first task in the queue, if it can start. None may pass it, or a large task would wait for ever.
func (m *Runner) nextRun() *run {
	if m.busy == m.config.Cores || len(m.queue) == 0 || m.loop.Ctx.Err() != nil {
		return nil
	}
	t := m.queue[0]
	workspace, overhead := t.workspace(), m.config.Loader.Overhead(t.Function)
	modules := m.config.Loader.Claimed(func(module spec.Hash) bool { return module == t.Function.Module || m.isRunning(module) })
	if m.taskBytes = t.Size + workspace + overhead; m.toStart(t)+overhead+modules > m.freeMemory() {
		if m.busy > 0 {
			return nil
		}
		m.makeRoom(t)
	}
	r := &run{runner: m, task: t, record: t.Record, size: t.Size, workspace: workspace, overhead: overhead, buffers: t.buffers()}
	r.ctx, r.stop = context.WithCancel(m.loop.Ctx)
	t.run, t.Record, m.busy, m.workspaceBytes = r, nil, m.busy+1, m.workspaceBytes+workspace+overhead
	m.bufferBytes += r.buffers
	m.countReader(t, 1)
	r.compilesAgain = m.takeTurn(t)
	m.queue, m.runs = slices.Delete(m.queue, 0, 1), append(m.runs, r)
	m.pressLoader()
	return r
}

// work is one core. It goes on to the next task itself, and ends when none can start.
func (m *Runner) work(r *run) {
	space := scratch.New()
	defer space.Release()
	for r != nil {
		err := r.attempt(space)
		if cap(space.Bytes) > scratch.LargestPooled {
			*space = scratch.Buffer{}
		}
		m.letGo(r.buffers)
		m.loop.Change(func() {
			m.conclude(r, err, m.loop.Now())
			r = m.nextRun()
		})
	}
}

// conclude takes back what a run had, and moves its task on.
func (m *Runner) conclude(r *run, err error, now loop.Moment) {
	t := r.task
	m.busy, m.workspaceBytes, m.totals.WorkedAt = m.busy-1, m.workspaceBytes-r.workspace-r.overhead, now
	m.runs, m.bufferBytes = without(m.runs, r), m.bufferBytes-r.buffers
	m.countReader(t, -1)
	m.totals.Busy += r.took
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
	case t.run != r || m.loop.Ctx.Err() != nil:
	case errors.Is(err, keys.ErrNotAdmitted) && m.Fits(t):
		m.Drop(t)
		m.Enqueue(t)
	case errors.Is(err, keys.ErrNotAdmitted):
		t.Holder.Finished(exchange.Report{Failure: exchange.NoRoom}, now)
	case err != nil:
		t.Holder.Missing(now)
	case r.fault != nil:
		m.blame(t, r.fault, now)
	case r.withheld:
		t.Holder.Withheld()
	default:
		m.totals.Bytes += uint64(r.opened)
		t.Holder.Finished(r.report, now)
	}
}

var errDataChanged = errors.New("the function's data changed on the disk")

// attempt fills in the run's outcome. It fails if the task's input is not at hand after all.
func (r *run) attempt(space *scratch.Buffer) error {
	m, t := r.runner, r.task
	if err := r.load(); err != nil {
		return err
	}
	key := keys.ResultKey(t.Key)
	if !t.Task.IsCombine() {
		plaintext, witness, err := keys.GroupKey(t.Key).OpenIf(space.Bytes[:0], r.record.Bytes, r.widen)
		if err != nil {
			return err
		}
		defer clear(plaintext)
		space.Bytes, r.report.Witness, key = plaintext, witness, keys.GroupKey(t.Key).Result(t.Job, t.Input)
		if r.opened = int64(len(plaintext)); r.size > scratch.LargestPooled {
			r.record.Bytes = nil // Its room is what a sandbox's overhead takes on a machine that has no other.
			m.letGo(r.size)
		}
	}
	var result []byte
	began, reported := time.Now(), true
	if hook := m.config.Attempt; hook != nil {
		result, r.report.Failure, reported = hook(r.ctx, t.Job, t.Task, func() ([]byte, exchange.Failure) { return r.compute(space) })
	} else {
		result, r.report.Failure = r.compute(space)
	}
	if r.keptData != nil && !r.keptData() {
		return errDataChanged
	}
	if r.withheld = !reported; reported && r.report.Failure == exchange.NoFailure {
		r.report.Sealed, r.report.Faulty = key.Seal(t.Job, t.Task, result), function.Faulty(t.Function, result)
	}
	r.took = time.Since(began)
	r.report.WorkedMicros = uint64(r.took.Microseconds())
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
		program, err = m.config.Loader.LoadFor(r.ctx, t.Job, t.Function, func(ctx context.Context) ([]byte, error) { return m.supplies.Module(ctx, t.Job, t.Function.Module) }, data)
	}
	switch {
	case r.ctx.Err() != nil:
		return r.ctx.Err()
	case errors.Is(err, fetcher.ErrNoModule) || errors.Is(err, function.ErrWrongModule):
		return err
	case err != nil:
		r.program = unloadable{err}
	default:
		r.program = program
	}
	return nil
}

// widen sets aside the memory by which a compressed group needs more than was thought, if it is free.
func (r *run) widen(plaintext int) bool {
	m, t := r.runner, r.task
	m.loop.Lock()
	defer m.loop.Unlock()
	t.inflated = int64(plaintext)
	more := t.workspace() - r.workspace
	if m.taskBytes = t.Size + t.workspace() + r.overhead; more > max(0, m.freeMemory()) {
		return false
	}
	r.workspace, m.workspaceBytes = r.workspace+more, m.workspaceBytes+more
	r.buffers, m.bufferBytes = t.buffers(), m.bufferBytes+t.buffers()-r.buffers
	m.pressLoader()
	return true
}

// compute runs the function on a combine's inputs, or on the plaintext in space.
func (r *run) compute(space *scratch.Buffer) (result []byte, _ exchange.Failure) {
	var err error
	if r.task.Task.IsCombine() {
		result, err = r.combine()
	} else if space.Docs, err = function.DecodeGroup(space.Docs, space.Bytes); err == nil {
		result, err = r.program.Run(r.ctx, space.Docs)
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

// unloadable stands for a function that could not be loaded. Every task of its job ends with that error.
type unloadable struct{ err error }

func (u unloadable) Run(context.Context, [][]byte) ([]byte, error)     { return nil, u.err }
func (u unloadable) Combine(context.Context, [][]byte) ([]byte, error) { return nil, u.err }
