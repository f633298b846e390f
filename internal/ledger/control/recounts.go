package control

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/singleflight"

	"capline/internal/ledger/directory"
	"capline/internal/ledger/rpc"
	"capline/internal/proto/ident"
)

// maxCounted is how many recounts are kept, so that listing jobs does not read what their deleted runs left again.
const maxCounted = 512

// A recount is the exposures, or else the forbidden readers, of a run that has no record.
type recount struct {
	run       ident.Job
	forbidden bool
	// inferred tells that those come from the charges, for lack of a handout.
	inferred bool
	// archived tells that the run does have a record, and is a slice: see askOnce.
	archived bool
}

type countedCharges struct {
	counting singleflight.Group

	mu   sync.Mutex
	done map[recount]counted
}

type counted struct {
	merges int
	finding
}

func (k *countedCharges) get(key recount, merges int) (finding, bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	kept, found := k.done[key]
	return kept.finding, found && kept.merges >= merges
}

func (k *countedCharges) put(key recount, kept counted) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.done == nil {
		k.done = map[recount]counted{}
	}
	for other := range k.done {
		if len(k.done) < maxCounted {
			break
		}
		delete(k.done, other)
	}
	k.done[key] = kept
}

// once makes a recount once after each merge. It goes on if ctx ends, so that a retry finds it done.
// Callers share the result, and must not change it.
func (c *caller) once(ctx context.Context, key recount, count func(context.Context) (finding, error)) (finding, error) {
	var merges int
	c.directory.Inspect(func(state *directory.State) { merges = state.RegisterMergeCount() })
	if found, known := c.counted.get(key, merges); known {
		return found, nil
	}
	select {
	case <-ctx.Done():
		return finding{}, fmt.Errorf("what job %s gave out is still being counted: %w", key.run, ctx.Err())
	case result := <-c.counted.counting.DoChan(fmt.Sprint(key, merges), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), rpc.SlowAnswerWithin)
		defer cancel()
		found, err := count(ctx)
		if err == nil {
			c.counted.put(key, counted{merges, found})
		}
		return found, err
	}):
		return result.Val.(finding), result.Err
	}
}

// askOnce is ask for a query with no steps. Each status of a sliced job sums its slices' exposures, so it keeps those of one that is archived.
func (c *caller) askOnce(ctx context.Context, run *directory.Job, q query) (finding, error) {
	ask := func(ctx context.Context) (finding, error) {
		_, found, err := c.ask(ctx, run.Order.ID, q)
		return found, err
	}
	if q.Exposures && run.Place == directory.Archived && !run.Order.Slice.IsZero() {
		return c.once(ctx, recount{run: run.Order.ID, archived: true}, ask)
	}
	return ask(ctx)
}
