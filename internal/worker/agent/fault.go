package agent

import (
	"context"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/proto/exchange"
)

// After a fault of its own a machine rests for a time that doubles between these.
const shortestFaultRest, longestFaultRest = 15 * time.Second, 4 * time.Hour

func (a *Agent) checkSandbox(ctx context.Context) {
	if err := a.config.sandboxReady(ctx); err != nil && ctx.Err() == nil {
		a.change(func() { a.noteFault(err, a.now()) })
	}
}

// blame follows a task that ended with no result. A module can end its own sandbox, so that is the job's fault
// until a trial that needs no job fails too. The built-in function and the terms run nothing of the customer's.
func (a *Agent) blame(t *task, fault error, now moment) {
	if t.function.IsBuiltIn() || t.function.Validate() != nil {
		a.unfit = a.unfit || t.function.IsBuiltIn()
		a.noteFault(fault, now)
		return
	}
	a.giveBack(t, exchange.Disowned, now)
	if ctx := a.ctx; a.restFrom(t.job, fault) {
		a.recheckData(a.findData(t.function.Data))
		a.workers.Go(func() { a.checkSandbox(ctx) })
	}
}

// noteGoodWork brings the next rests back to the shortest.
func (a *Agent) noteGoodWork(t *task) {
	if !t.function.IsBuiltIn() {
		a.faults = 0
	}
	if s := a.setbackOf(t.job); s != nil {
		s.faults = 0
	}
}

func (a *Agent) cannotRun(t *task) bool {
	return a.unfit || a.stats.Trouble != "" && !t.function.IsBuiltIn()
}

// noteFault gives back every task that would meet the same fault, and takes no more such until the sandbox works.
// Each one that it took would cost its customer a reader.
func (a *Agent) noteFault(fault error, now moment) {
	defer a.giveBackAll(a.cannotRun, now)
	if a.stats.Trouble != "" {
		return
	}
	a.log.Error("this machine cannot run customers' functions, and takes no such work until it can", "reason", fault)
	ctx, rest := a.ctx, backOff(shortestFaultRest>>a.config.haste, longestFaultRest, a.faults)
	a.stats.Trouble, a.faults = fault.Error(), a.faults+1
	a.rebid()
	a.workers.Go(func() { a.awaitRepair(ctx, rest) })
}

func (a *Agent) awaitRepair(ctx context.Context, rest time.Duration) {
	for sleep.For(ctx, rest) {
		if a.config.sandboxReady(ctx) == nil {
			a.log.Info("this machine takes all work again")
			a.change(func() {
				a.stats.Trouble, a.unfit = "", false
				a.rebid()
			})
			return
		}
	}
}
