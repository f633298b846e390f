package agent

import (
	"context"
	"errors"
	"time"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/keys"
	"capline/internal/proto/spec"
	"capline/internal/worker/function"
)

// A run is one core's go at a task. It has the task's record and workspace until it ends, even if the task is dropped.
type run struct {
	agent  *Agent
	ctx    context.Context
	stop   context.CancelFunc
	task   *task
	record *scratch
	// size, workspace and overhead are the memory that is set aside for it. buffers is the part of the workspace
	// that is in this process, and opened the length of its plaintext.
	size, workspace, overhead, buffers, opened int64
	// compilesAgain is set if its module had been dropped.
	compilesAgain bool

	data     *dataFile
	program  function.Function
	report   exchange.Report
	withheld bool
	took     time.Duration
	// fault is an error that is not the function's result.
	fault error
}

// startTasks gives each free core a task, as far as memory allows.
func (a *Agent) startTasks() {
	for r := a.nextRun(); r != nil; r = a.nextRun() {
		a.workers.Go(func() { a.work(r) })
	}
	if hook := a.config.Hooks.Busy; hook != nil && a.busy != a.shownBusy {
		a.shownBusy = a.busy
		hook(a.busy)
	}
}

// nextRun takes the first task in the queue, if it can start. None may pass it, or a large task would wait for ever.
func (a *Agent) nextRun() *run {
	if a.busy == a.config.Cores || len(a.queue) == 0 || a.ctx.Err() != nil {
		return nil
	}
	t := a.queue[0]
	workspace, overhead := t.workspace(), a.config.Loader.Overhead(t.function)
	modules := a.config.Loader.Claimed(func(module spec.Hash) bool { return module == t.function.Module || a.isRunning(module) })
	if a.taskBytes = t.size + workspace + overhead; a.toStart(t)+overhead+modules > a.freeMemory() {
		if a.busy > 0 {
			return nil
		}
		a.makeRoom(t)
	}
	r := &run{agent: a, task: t, record: t.record, size: t.size, workspace: workspace, overhead: overhead, buffers: t.buffers()}
	r.ctx, r.stop = context.WithCancel(a.ctx)
	t.run, t.record, a.busy, a.workspaceBytes = r, nil, a.busy+1, a.workspaceBytes+workspace+overhead
	a.bufferBytes += r.buffers
	a.countReader(t, 1)
	r.compilesAgain = a.takeTurn(t)
	a.move(t, running)
	a.pressLoader()
	return r
}

// work is one core. It goes on to the next task itself, and ends when none can start.
func (a *Agent) work(r *run) {
	space := newScratch()
	defer space.release()
	for r != nil {
		err := r.attempt(space)
		if cap(space.bytes) > largestPooled {
			*space = scratch{}
		}
		a.letGo(r.buffers)
		a.change(func() {
			a.conclude(r, err, a.now())
			r = a.nextRun()
		})
	}
}

// conclude takes back what a run had, and moves its task on.
func (a *Agent) conclude(r *run, err error, now moment) {
	t := r.task
	a.busy, a.workspaceBytes, a.workedAt = a.busy-1, a.workspaceBytes-r.workspace-r.overhead, now
	a.bufferBytes -= r.buffers
	a.countReader(t, -1)
	a.stats.Busy += r.took
	damaged := errors.Is(err, keys.ErrDamaged)
	if damaged || errors.Is(err, function.ErrWrongModule) {
		a.doubtInput()
	}
	if damaged || t.run != r {
		r.record.release()
		a.recordBytes -= r.size
	} else {
		t.record = r.record
	}
	switch {
	case t.run != r || a.ctx.Err() != nil:
	case errors.Is(err, keys.ErrNotAdmitted):
		if a.checkFit(t, now) {
			a.move(t, ready)
		}
	case err != nil:
		a.miss(t, now)
	case r.fault != nil:
		a.blame(t, r.fault, now)
	case r.withheld:
		a.move(t, withheld)
	default:
		if a.stats.Bytes += uint64(r.opened); !r.report.Failure.Untried() {
			learn(&a.pace.task, r.took)
			a.noteGoodWork(t)
		}
		if t.missingSince != 0 {
			t.lane.refetches = 0
		}
		a.settle(t, r.report, now)
	}
}

// attempt fills in the run's outcome. It fails if the task's input is not at hand after all.
func (r *run) attempt(space *scratch) error {
	a, t := r.agent, r.task
	if err := r.load(); err != nil {
		return err
	}
	key := keys.ResultKey(t.Key)
	if !t.Task.IsCombine() {
		plaintext, witness, err := keys.GroupKey(t.Key).OpenIf(space.bytes[:0], r.record.bytes, r.widen)
		if err != nil {
			return err
		}
		defer clear(plaintext)
		space.bytes, r.report.Witness, key = plaintext, witness, keys.GroupKey(t.Key).Result(t.job, t.input)
		if r.opened = int64(len(plaintext)); r.size > largestPooled {
			r.record.bytes = nil // Its room is what a sandbox's overhead takes on a machine that has no other.
			a.letGo(r.size)
		}
	}
	var result []byte
	began, reported := time.Now(), true
	if hook := a.config.Hooks.Attempt; hook != nil {
		result, r.report.Failure, reported = hook(r.ctx, t.job, t.Task, func() ([]byte, exchange.Failure) { return r.compute(space) })
	} else {
		result, r.report.Failure = r.compute(space)
	}
	if !r.keptData() {
		return errDataChanged
	}
	if r.withheld = !reported; reported && r.report.Failure == exchange.NoFailure {
		r.report.Sealed, r.report.Faulty = key.Seal(t.job, t.Task, result), function.Faulty(t.function, result)
	}
	r.took = time.Since(began)
	r.report.WorkedMicros = uint64(r.took.Microseconds())
	return nil
}

func (r *run) load() error {
	a, t := r.agent, r.task
	if r.compilesAgain {
		defer a.change(func() { a.noteCompiling(-1, a.now()) })
	}
	var program function.Program
	data, err := r.awaitData()
	if err == nil {
		program, err = a.config.Loader.LoadFor(r.ctx, t.job, t.function, func(ctx context.Context) ([]byte, error) { return a.fetchModule(ctx, t) }, data)
	}
	switch {
	case r.ctx.Err() != nil:
		return r.ctx.Err()
	case errors.Is(err, errNoModule) || errors.Is(err, function.ErrWrongModule):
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
	a, t := r.agent, r.task
	a.mu.Lock()
	defer a.mu.Unlock()
	t.inflated = int64(plaintext)
	more := t.workspace() - r.workspace
	if a.taskBytes = t.size + t.workspace() + r.overhead; more > max(0, a.freeMemory()) {
		return false
	}
	r.workspace, a.workspaceBytes = r.workspace+more, a.workspaceBytes+more
	r.buffers, a.bufferBytes = t.buffers(), a.bufferBytes+t.buffers()-r.buffers
	a.pressLoader()
	return true
}

// compute runs the function on a combine's inputs, or on the plaintext in space.
func (r *run) compute(space *scratch) (result []byte, _ exchange.Failure) {
	var err error
	if r.task.Task.IsCombine() {
		result, err = r.combine()
	} else if space.docs, err = function.DecodeGroup(space.docs, space.bytes); err == nil {
		result, err = r.program.Run(r.ctx, space.docs)
	}
	failure := function.FailureOf(err)
	switch failure {
	case exchange.Disowned:
		r.fault = err
	case exchange.NoRoom:
		r.agent.log.Warn("giving a task back", "job", r.task.job, "reason", err)
	}
	return result, failure
}

func (r *run) combine() ([]byte, error) {
	results := make([][]byte, len(r.task.Inputs))
	for i, input := range r.task.Inputs {
		var err error
		if results[i], err = keys.ResultKey(input.Key).Open(r.task.job, ident.GroupTask(input.Group), input.Sealed); err != nil {
			return nil, function.ErrBadInput
		}
	}
	return r.program.Combine(r.ctx, results)
}

// unloadable stands for a function that could not be loaded. Every task of its job ends with that error.
type unloadable struct{ err error }

func (u unloadable) Run(context.Context, [][]byte) ([]byte, error)     { return nil, u.err }
func (u unloadable) Combine(context.Context, [][]byte) ([]byte, error) { return nil, u.err }
