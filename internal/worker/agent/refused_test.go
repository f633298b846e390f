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
	"capline/internal/worker/agent"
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

func TestTasksAreKeptWhileTheStoreRefusesThemButNotIfItHasLostThem(t *testing.T) {
	t.Parallel()
	start := func(err error) (*edgetest.Cluster, *edgetest.Job, failingStore) {
		c := edgetest.Start(t)
		job, store := c.Upload(1, 100, nil), failingStore{c.Blobs, new(atomic.Pointer[error])}
		store.err.Store(&err)
		c.Blobs = store
		c.AddPlacer()
		c.AddMachine(1, agent.Hasty(agent.Config{}))
		c.Ledger.Open(job)
		return c, job, store
	}
	_, refused, store := start(errors.New("SlowDown"))
	began := time.Now()
	c, lost, _ := start(blob.ErrNotFound)
	c.Await("the lost task is given back", func() bool { return lost.Reported(exchange.Disowned) > 0 })
	time.Sleep(time.Since(began))
	store.err.Store(nil)
	if refused.AwaitResults(builtIn); refused.Reported(exchange.Disowned) > 0 || refused.Dealt() != 1 {
		t.Errorf("the refused task was dealt %d times", refused.Dealt())
	}
}
