package control

import (
	"context"
	"errors"
	"sync"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/ledger/directory"
	"capline/internal/proto/ident"
)

const (
	destroyTimeout = 10 * time.Second
	sweepKeysEvery = 5 * time.Second
	// stoppedAfter is how long an incarnation gives no pulse before it is taken to have stopped.
	stoppedAfter = 4 * sweepKeysEvery
)

func (s *Server) destroyKey(ctx context.Context, id ident.Job) error {
	ctx, cancel := context.WithTimeout(ctx, destroyTimeout)
	defer cancel()
	return s.Vault.DestroyKey(ctx, id)
}

// sweepKeys destroys the keys that a shard's leader has missed, for as long as this node leads the directory.
// A repeated submit may write one after its job has ended.
func (s *Server) sweepKeys(ctx context.Context, d *localDirectory) {
	for failing := false; sleep.For(ctx, sweepKeysEvery); {
		err := s.sweepKeysOnce(ctx, d)
		if err != nil && !failing && ctx.Err() == nil {
			s.Logger.Warn("cannot destroy the keys of ended jobs, and will keep trying", "error", err)
		}
		failing = err != nil
	}
}

func (s *Server) sweepKeysOnce(ctx context.Context, d *localDirectory) error {
	ctx, cancel := context.WithTimeout(ctx, slowAnswerWithin)
	defer cancel()
	keyed, err := s.Vault.KeyedJobs(ctx)
	if len(keyed) > 0 {
		err = errors.Join(err, s.Vault.Pulse(ctx))
	}
	for id := range keyed {
		var j directory.Job
		var bound bool
		if d.inspect(func(state *directory.State) { j, bound = state.Job(id) }); bound && j.Place != directory.Live {
			err = errors.Join(err, s.Vault.DestroyKey(ctx, id))
		}
	}
	return err
}

// destroySuperseded destroys the keys of the jobs that a restore ended.
func (s *Server) destroySuperseded(ctx context.Context, d *localDirectory) {
	var superseded []ident.Hash
	d.inspect(func(state *directory.State) { superseded = state.SupersededIncarnations() })
	var wg sync.WaitGroup
	for _, incarnation := range superseded {
		wg.Go(func() { s.destroyOnceStopped(ctx, incarnation) })
	}
	wg.Wait()
}

func (s *Server) destroyOnceStopped(ctx context.Context, incarnation ident.Hash) {
	var last ident.Hash
	for heard := time.Now(); sleep.For(ctx, sweepKeysEvery); {
		pulse, err := s.Vault.PulseOf(ctx, incarnation)
		if err != nil || pulse != last {
			last, heard = pulse, time.Now()
		} else if time.Since(heard) >= stoppedAfter {
			if err = s.Vault.DestroyKeysOf(ctx, incarnation); err == nil || ctx.Err() != nil {
				return
			}
			s.Logger.Warn("cannot destroy the keys of the jobs that a restore ended, and will keep trying", "error", err)
			heard = time.Now()
		}
	}
}
