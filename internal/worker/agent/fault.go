package agent

import (
	"context"
	"time"

	"capline/internal/base/sleep"
)

// After a fault of its own a machine rests for a time that doubles between these.
const shortestFaultRest, longestFaultRest = 15 * time.Second, 4 * time.Hour

// noteFault gives back every task that needs the sandbox, and takes no more work for now. Each task that it took
// would cost its customer a reader. A machine cannot choose its jobs, so it takes none of the built-in function either.
func (a *Agent) noteFault(fault error, now moment) {
	a.giveBackAll(func(t *task) bool { return !t.function.IsBuiltIn() }, now)
	if a.stats.Trouble != "" {
		return
	}
	a.log.Error("this machine cannot run tasks, so it has given them back and takes no more for now", "reason", fault)
	ctx, rest := a.ctx, backOff(shortestFaultRest>>a.config.haste, longestFaultRest, a.faults)
	a.stats.Trouble, a.faults = fault.Error(), a.faults+1
	a.workers.Go(func() { a.awaitRepair(ctx, rest) })
}

func (a *Agent) awaitRepair(ctx context.Context, rest time.Duration) {
	for sleep.For(ctx, rest) {
		if a.config.sandboxReady(ctx) == nil {
			a.log.Info("this machine takes work again")
			a.change(func() { a.stats.Trouble = "" })
			return
		}
	}
}
