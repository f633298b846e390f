package control

import (
	"context"
	"errors"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/ledger/directory"
	"capline/internal/proto/ident"
)

const (
	destroyTimeout = 10 * time.Second
	sweepKeysEvery = 20 * time.Second
)

func (s *Server) destroyKey(ctx context.Context, id ident.Job) error {
	ctx, cancel := context.WithTimeout(ctx, destroyTimeout)
	defer cancel()
	return s.Vault.DestroyKey(ctx, id)
}

// sweepKeys destroys the keys that a shard's leader has missed, for as long as this node leads the directory.
// A repeated submit may write one after its job has ended.
func (s *Server) sweepKeys(ctx context.Context, d *localDirectory) {
	for sleep.For(ctx, sweepKeysEvery) {
		if err := s.sweepKeysOnce(ctx, d); err != nil && ctx.Err() == nil {
			s.Logger.Warn("cannot destroy the keys of ended jobs", "error", err)
		}
	}
}

func (s *Server) sweepKeysOnce(ctx context.Context, d *localDirectory) error {
	ctx, cancel := context.WithTimeout(ctx, slowAnswerWithin)
	defer cancel()
	keyed, err := s.Vault.KeyedJobs(ctx)
	for id := range keyed {
		var j directory.Job
		var bound bool
		if d.inspect(func(state *directory.State) { j, bound = state.Job(id) }); bound && j.Place != directory.Live {
			err = errors.Join(err, s.Vault.DestroyKey(ctx, id))
		}
	}
	return err
}
