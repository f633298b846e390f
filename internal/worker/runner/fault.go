package runner

import (
	"context"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/proto/exchange"
	"capline/internal/proto/spec"
	"capline/internal/worker/loop"
)

// After a fault of its own a machine rests for a time that doubles between these.
const shortestFaultRest, longestFaultRest = 15 * time.Second, 4 * time.Hour

// CheckSandbox tries the sandbox, and takes no modules while it fails.
func (m *Runner) CheckSandbox(ctx context.Context) {
	if err := m.config.SandboxReady(ctx); err != nil && ctx.Err() == nil {
		m.loop.Change(func() { m.noteFault(err, m.loop.Now()) })
	}
}

// blame follows a task that ended with no result. A module can end its own sandbox, so that is the job's fault
// until a trial that needs no job fails too. The built-in function and the terms run nothing of the customer's.
//
// A system that is short of memory ends sandboxes first. So a task with saved work starts again here, for as long as it
// finishes a document between two faults. To give it back would lose that work, and cost its job a read.
func (m *Runner) blame(r *run, now loop.Moment) {
	t, fault := r.task, r.fault
	if t.Function.IsBuiltIn() || t.Function.Validate() != nil {
		m.unfit = m.unfit || t.Function.IsBuiltIn()
		m.noteFault(fault, now)
		return
	}
	if t.hasSaved && r.doneBytes > t.doneAtFault {
		t.doneAtFault = r.doneBytes
		m.startAgain(t)
	} else {
		t.Holder.Finished(exchange.Report{Failure: exchange.Disowned}, now)
	}
	if ctx := m.loop.Ctx; m.restFrom(t.Job, fault) {
		m.supplies.Recheck(t.Function.Data)
		m.loop.Go(func() { m.CheckSandbox(ctx) })
	}
}

// startAgain has a large record fetched anew, since a run lets go of that once it is open.
func (m *Runner) startAgain(t *Task) {
	if t.HasInput() {
		m.Drop(t)
		m.Enqueue(t)
	} else {
		t.Holder.Evicted()
	}
}

// noteGoodWork brings the next rests back to the shortest.
func (m *Runner) noteGoodWork(t *Task) {
	if !t.Function.IsBuiltIn() {
		m.faults = 0
	}
	if s := m.setbackOf(t.Job); s != nil {
		s.faults = 0
	}
}

// Trouble says why the machine takes no modules, or no work at all, while that is a fault of its own.
func (m *Runner) Trouble() string { return m.trouble }

// Unfit reports that not even the built-in function works.
func (m *Runner) Unfit() bool { return m.unfit }

// CannotRun reports that a function would meet the machine's trouble.
func (m *Runner) CannotRun(f spec.Spec) bool { return m.unfit || m.trouble != "" && !f.IsBuiltIn() }

// noteFault gives back every task that would meet the same fault, and takes no more such until the sandbox works.
// Each one that it took would cost its customer a reader.
func (m *Runner) noteFault(fault error, now loop.Moment) {
	defer m.machine.FitnessChanged(now)
	if m.trouble != "" {
		return
	}
	m.loop.Log.Error("this machine cannot run customers' functions, and takes no such work until it can", "reason", fault)
	ctx, rest := m.loop.Ctx, loop.BackOff(shortestFaultRest>>m.loop.Haste, longestFaultRest, m.faults)
	m.trouble, m.faults = fault.Error(), m.faults+1
	m.loop.Go(func() { m.awaitRepair(ctx, rest) })
}

func (m *Runner) awaitRepair(ctx context.Context, rest time.Duration) {
	for sleep.For(ctx, rest) {
		if m.config.SandboxReady(ctx) == nil {
			m.loop.Log.Info("this machine takes all work again")
			m.loop.Change(func() {
				m.trouble, m.unfit = "", false
				m.machine.FitnessChanged(m.loop.Now())
			})
			return
		}
	}
}
