package control

import (
	"context"
	"errors"
	"path"
	"slices"
	"sync"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/ledger/custody"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/replica"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

const (
	destroyTimeout = 10 * time.Second
	sweepKeysEvery = 5 * time.Second
)

func (s *Server) destroyKey(ctx context.Context, id ident.Job) error {
	ctx, cancel := context.WithTimeout(ctx, destroyTimeout)
	defer cancel()
	return s.Vault.DestroyKey(ctx, id)
}

// destroyEveryKey is for a deleted job, which may be from before a restore.
func (s *Server) destroyEveryKey(ctx context.Context, id ident.Job) error {
	ctx, cancel := context.WithTimeout(ctx, destroyTimeout)
	defer cancel()
	return s.Vault.DestroyKeyInAll(ctx, id)
}

// sweepKeys destroys the keys that no shard's leader will, for as long as this node leads the directory.
// A repeated submit may write one after its job has ended. And a submit that the directory refused has left its secrets
// in the log all the same, among which a rerun has those of documents that were sent.
func (s *Server) sweepKeys(ctx context.Context, d *localDirectory) {
	for failing := false; ctx.Err() == nil; sleep.For(ctx, sweepKeysEvery) {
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
		err = errors.Join(err, s.Vault.AnswerChallenge(ctx))
	}
	for id, names := range keyed {
		var j directory.Job
		var bound bool
		if d.inspect(func(state *directory.State) { j, bound = state.Job(id) }); bound {
			if j.Place != directory.Live {
				err = errors.Join(err, s.Vault.DestroyKey(ctx, id))
			}
		} else if !d.isKeying(id) {
			err = errors.Join(err, s.destroyUnlessBound(ctx, d, id, names))
		}
	}
	return err
}

// destroyUnlessBound is for keys whose submits have made their proposals, or never will. drain follows those.
func (s *Server) destroyUnlessBound(ctx context.Context, d *localDirectory, id ident.Job, names []custody.KeyName) (failures error) {
	var known bool
	if err := d.drain(ctx, func(state *directory.State) { known = state.Knows(id) }); err != nil || known {
		return err
	}
	for _, name := range names {
		failures = errors.Join(failures, s.Vault.DestroyAttempt(ctx, name))
	}
	return failures
}

// noteKeying keeps this node's sweep from a job's keys until done is called or ctx ends. Another leader's sweep
// knows nothing of that, so the submit may bind its key only if checkTenure passes after it has stored it.
func (d *localDirectory) noteKeying(ctx context.Context, id ident.Job) (checkTenure func() error, done func()) {
	_, changed := d.group.Leader()
	d.keying.Store(ctx, id)
	return func() error {
		select {
		case <-changed:
			return api.Errorf(api.Unavailable, "the directory's leader changed while the job's key was being stored")
		default:
			return nil
		}
	}, func() { d.keying.Delete(ctx) }
}

func (d *localDirectory) isKeying(id ident.Job) bool {
	for ctx, keyed := range d.keying.Range {
		if keyed == id && ctx.(context.Context).Err() == nil {
			return true
		}
	}
	return false
}

// earlierIncarnations also lists those that have no keys now, since the store may bring back the ones that they destroyed.
func (s *Server) earlierIncarnations(ctx context.Context) ([]ident.Hash, error) {
	earlier, err := s.Vault.OtherIncarnations(ctx)
	if err != nil {
		return nil, err
	}
	marked, err := replica.MarkedGroups(ctx, s.Blobs, s.root().String())
	for name := range marked {
		var other ident.Hash
		if other.UnmarshalText([]byte(path.Base(name))) == nil && other != s.Vault.Incarnation() && !slices.Contains(earlier, other) {
			earlier = append(earlier, other)
		}
	}
	return earlier, err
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

// destroyOnceStopped seldom waits, since this life began by ending the others. Every release that kept keys kept marks.
func (s *Server) destroyOnceStopped(ctx context.Context, incarnation ident.Hash) {
	marks := marksOf(s.Blobs, s.Vault, incarnation)
	for failing := false; ; failing = true {
		err := marks.RetireIfStopped(ctx, directoryGroup)
		if err == nil {
			err = s.Vault.DestroyKeysOf(ctx, incarnation)
		}
		if err == nil || ctx.Err() != nil {
			return
		}
		if !failing {
			s.Logger.Warn("cannot destroy the keys of the jobs that a restore ended, and will keep trying", "error", err)
		}
		sleep.For(ctx, sweepKeysEvery)
	}
}
