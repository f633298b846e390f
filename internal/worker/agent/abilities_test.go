package agent_test

import (
	"errors"
	"sync/atomic"
	"testing"

	"capline/internal/lab/edgetest"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
	"capline/internal/worker/agent"
)

func TestAMachineNamesNoAbilityThatFailedItsTestAndDoesOtherWork(t *testing.T) {
	t.Parallel()
	c := edgetest.Start(t)
	c.AddPlacer()
	var claimed atomic.Bool
	c.Ledger.SetFate(func(_ ident.Machine, request *exchange.Request) edgetest.Fate {
		if request.Lacks != spec.Tensors {
			claimed.Store(true)
		}
		return edgetest.Answer
	})
	job := c.Upload(5, 100, nil)
	c.Ledger.Open(job)
	c.AddMachine(1, agent.Lacking(agent.Config{}, spec.Tensors, errors.New("an old processor")))
	c.Await("the job is done", func() bool { return job.Reported(exchange.NoFailure) == 5 })
	if claimed.Load() {
		t.Error("a letter named the ability")
	}
}
