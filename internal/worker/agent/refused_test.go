package agent_test

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"capline/internal/base/blob"
	"capline/internal/lab/edgetest"
	"capline/internal/proto/exchange"
	"capline/internal/proto/spec"
	"capline/internal/worker/agent"
	"capline/internal/worker/function"
)

// A failingStore answers every read with its error, while it has one.
type failingStore struct {
	blob.Store
	err *atomic.Pointer[error]
}

func (s failingStore) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	if err := s.err.Load(); err != nil {
		return nil, *err
	}
	return s.Store.Get(ctx, key)
}

func TestTasksAreKeptOnlyWhileThePlacerTellsTheLedgersThatItLacksTheirInput(t *testing.T) {
	t.Parallel()
	failures := map[*edgetest.Job]*atomic.Pointer[error]{}
	start := func(c *edgetest.Cluster, job *edgetest.Job) {
		c.AddPlacer()
		c.AddMachine(1, agent.Hasty(agent.Config{}))
		c.Ledger.Open(job)
	}
	for _, err := range []error{errors.New("SlowDown"), blob.ErrNotFound} {
		c := edgetest.Start(t)
		job, store := c.Upload(1, 100, nil), failingStore{c.Blobs, new(atomic.Pointer[error])}
		store.err.Store(&err)
		c.Blobs, failures[job] = store, store.err
		start(c, job)
	}
	began := time.Now()

	// The placer says only that it lacks a module which the manifest does not name.
	c := edgetest.Start(t)
	untold := c.Upload(1, 100, nil)
	untold.Function = function.ModuleSpec([]byte("never uploaded"))
	untold.Function.Format = spec.Current
	start(c, untold)
	c.Await("the task is given back", func() bool { return untold.Reported(exchange.Disowned) > 0 })
	time.Sleep(time.Since(began))

	for job, failure := range failures {
		cause := *failure.Swap(nil)
		if job.AwaitResults(builtIn); job.Reported(exchange.Disowned) > 0 || job.Dealt() != 1 {
			t.Errorf("with %q the task was dealt %d times", cause, job.Dealt())
		}
	}
}
