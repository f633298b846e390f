package agent_test

import (
	"math/rand/v2"
	"testing"

	"capline/internal/worker/agent"
)

// The long task stays in hand throughout, so no drain ends.
func TestAPauseHoldsWhateverOrdersCameBeforeOrAfter(t *testing.T) {
	c, _, _ := startLongJob(t, 1)
	m, random := c.AddMachine(1, agent.NeverFinishing(agent.Hastier(agent.Config{}))), rand.New(rand.NewPCG(1, 2))
	c.Await("it has the task", func() bool { return m.Stats().State == agent.Working })
	paused, draining := false, false
	for step := range 40 {
		switch random.IntN(5) {
		case 0:
			m.Drain()
			draining = true
		case 1, 2:
			m.Pause()
			paused = true
		default:
			m.Resume()
			paused = false
		}
		c.Await("it is halted just if it is paused", func() bool { return m.Halted() == paused })
		if forTasks, forOthers := m.Downloads(); forTasks == paused || forOthers == (paused || draining) || draining != (m.Stats().State == agent.Draining) {
			t.Fatalf("at step %d, paused (%t) and draining (%t), it is %s, and downloads for its tasks (%t) and others (%t)", step, paused, draining, m.Stats().State, forTasks, forOthers)
		}
	}
}
