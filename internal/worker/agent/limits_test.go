package agent_test

import (
	"testing"

	"capline/internal/proto/exchange"
	"capline/internal/worker/agent"
)

func TestLessMemoryGivesBackOnlyATaskThatNoLongerFits(t *testing.T) {
	c, job := uploadJob(t, 1, 1<<20)
	c.Ledger.Open(job)
	m := c.AddMachine(1, agent.NeverFinishing(agent.Config{}))
	c.Await("it has started", func() bool { return m.Stats().State == agent.Working && m.Started() == 1 })
	m.SetLimits(agent.Limits{Cores: 1, Memory: 64 << 20})
	if m.Stats().State != agent.Working || m.Started() != 1 {
		t.Error("it has dropped a task that fits")
	}
	m.SetLimits(agent.Limits{Cores: 1, Memory: 1 << 20})
	c.Await("the task is given back", func() bool { return job.Reported(exchange.NoRoom) == 1 })
}
