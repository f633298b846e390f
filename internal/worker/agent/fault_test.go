package agent_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"capline/internal/lab/edgetest"
	"capline/internal/lab/functiontest"
	"capline/internal/proto/exchange"
	"capline/internal/proto/spec"
	"capline/internal/worker/agent"
	"capline/internal/worker/function"
)

func TestAMachineWhoseSandboxIsBrokenRunsOnlyTheBuiltInUntilItIsMended(t *testing.T) {
	c, plain := startJob(t, 40)
	module := c.Upload(2, 100, functiontest.Example(t))
	c.Ledger.Open(module)
	var mended atomic.Bool
	m := c.AddMachine(1, agent.CheckingWith(agent.Hasty(agent.Config{CheckSandbox: true}), func(context.Context) error {
		if mended.Load() {
			return nil
		}
		return function.ErrSandbox
	}))
	plain.AwaitResults(builtIn)
	c.Await("it says that it is unable", func() bool { return m.Stats().State == agent.Unable })
	if trouble := m.Stats().Trouble; module.Dealt() > 0 || trouble != function.ErrSandbox.Error() {
		t.Fatalf("it was dealt %d of the module's tasks, and says %q", module.Dealt(), trouble)
	}
	mended.Store(true)
	c.Await("the module's tasks are done", func() bool { return module.Reported(exchange.NoFailure) == 2 })
}

func TestAFaultOfTheMachinesOwnIsNotBlamedOnTheFunctionAndSpendsNoMore(t *testing.T) {
	t.Parallel()
	c := edgetest.Start(t)
	c.AddPlacer()
	job := c.Upload(40, 100, nil)
	job.Function.Format = spec.LastFormat + 1 // which this worker is too old for
	c.Ledger.Open(job)
	m := c.AddMachine(1, agent.Config{})
	c.Await("it says why it takes no work", func() bool { return strings.Contains(m.Stats().Trouble, "upgrade") })
	m.Drain()
	if err := <-m.Ended; err != nil || job.Dealt() != 1 || job.Reported(exchange.Disowned) != 1 {
		t.Fatalf("it ended with %v, having given back %d of %d", err, job.Reported(exchange.Disowned), job.Dealt())
	}
}
