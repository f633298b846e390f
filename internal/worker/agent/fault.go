package agent

import (
	"context"
	"time"

	"capline/internal/base/sleep"
)

// After a fault of its own a machine rests for a time that doubles between these.
const shortestFaultRest, longestFaultRest = 15 * time.Second, 4 * time.Hour

func (a *Agent) checkSandbox(ctx context.Context) {
	if err := a.config.sandboxReady(ctx); err != nil && ctx.Err() == nil {
		a.change(func() { a.noteFault(err, a.now()) })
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
	a.recheckData()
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
