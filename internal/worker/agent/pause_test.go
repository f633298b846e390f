package agent_test

import (
	"context"
	"testing"
	"time"

	"capline/internal/base/must"
	"capline/internal/lab/edgetest"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/worker/agent"
	"capline/internal/worker/saved"
)

// pauseInALongTask returns once the machine has halted, with a document saved and others left.
func pauseInALongTask(t *testing.T, s *turnstile) (*edgetest.Cluster, *edgetest.Job, *edgetest.Machine, saved.Folder) {
	c, job, folder := startLongJob(t, 1)
	config, machine := agent.Hastier(s.config(5, 1, folder)), make(chan *edgetest.Machine, 1)
	piece := config.Hooks.Piece
	config.Hooks.Piece = func(ctx context.Context, id ident.Job, task ident.Task, docs [][]byte, place int, run func()) {
		if s.ran.Load() == 1 {
			m := <-machine
			for m.Pause(); !m.Halted() && ctx.Err() == nil; {
				time.Sleep(time.Millisecond)
			}
		}
		piece(ctx, id, task, docs, place, run)
	}
	m := c.AddMachine(1, config)
	machine <- m
	c.Await("it has halted", func() bool { return m.Halted() && len(must.Get(folder.Tasks())) == 1 })
	return c, job, m, folder
}

func TestAPauseHaltsALongTaskAndLosesNoneOfIt(t *testing.T) {
	var s turnstile
	c, job, m, _ := pauseInALongTask(t, &s)
	before := c.Ledger.Requests()
	c.Await("it has twice asked what it holds", func() bool { return c.Ledger.Requests() >= before+2 })
	if s.ran.Load() != 1 {
		t.Errorf("it has finished %d documents", s.ran.Load())
	}
	m.Resume()
	if job.AwaitResults(builtIn); s.ran.Load() != 5 || job.Reported(exchange.Disowned) > 0 {
		t.Errorf("five documents took %d runs, and %d tasks were given back", s.ran.Load(), job.Reported(exchange.Disowned))
	}
}

func TestAHaltedMachineLetsGoOfATaskThatHasClosed(t *testing.T) {
	c, job, _, folder := pauseInALongTask(t, new(turnstile))
	c.Ledger.Cancel(job)
	awaitEmpty(c, folder)
}
