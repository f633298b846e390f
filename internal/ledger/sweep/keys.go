package sweep

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"capline/internal/base/headway"
	"capline/internal/base/sleep"
	"capline/internal/ledger/archive"
	"capline/internal/ledger/custody"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/dirlog"
	"capline/internal/ledger/rpc"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

const (
	// A sweep lists a folder for every live job. So it rests some times as long as it took, within bounds that still have a key go within a minute.
	restsPerSweep       = 9
	leastRest, mostRest = 5 * time.Second, 20 * time.Second
	keysAtOnce          = 8
)

// destroyEveryKey is for a deleted job, which may be from before a restore.
func (s *Sweeper) destroyEveryKey(ctx context.Context, d *dirlog.Log, id ident.Job) error {
	if d.Closed() { // It has yet to learn which incarnations came before it.
		return d.ErrClosed()
	}
	ctx, cancel := headway.Within(ctx, archive.DestroyTimeout)
	defer cancel()
	return s.Vault.DestroyKeyInAll(ctx, id, endedIncarnations(d))
}

// sweepKeys destroys the keys that no shard's leader will, for as long as this node leads the directory.
// A repeated submit may write one after its job has ended. And a submit that the directory refused has left its secrets
// in the log all the same, among which a rerun has those of documents that were sent.
func (s *Sweeper) sweepKeys(ctx context.Context, d *dirlog.Log) {
	failing := false
	repeatWithRests(ctx, func() {
		err := s.sweepKeysOnce(ctx, d)
		if err != nil && !failing && ctx.Err() == nil {
			s.Logger.Warn("cannot destroy the keys of ended jobs, and will keep trying", "error", err)
		}
		failing = err != nil
	})
}

func repeatWithRests(ctx context.Context, sweep func()) {
	for ctx.Err() == nil {
		began := time.Now()
		sweep()
		sleep.For(ctx, min(max(restsPerSweep*time.Since(began), leastRest), mostRest))
	}
}

func (s *Sweeper) sweepKeysOnce(ctx context.Context, d *dirlog.Log) error {
	ctx, cancel := headway.Within(ctx, rpc.SlowAnswerWithin)
	defer cancel()
	keyed, err := s.Vault.KeyedJobs(ctx)
	var destroying errgroup.Group
	destroying.SetLimit(keysAtOnce)
	for id, names := range keyed {
		destroying.Go(func() error { return s.sweepKeysOf(ctx, d, id, names) })
	}
	return errors.Join(err, destroying.Wait())
}

func (s *Sweeper) sweepKeysOf(ctx context.Context, d *dirlog.Log, id ident.Job, names []custody.KeyName) error {
	var j directory.Job
	var bound bool
	d.Inspect(func(state *directory.State) { j, bound = state.Job(id) })
	switch {
	case bound && j.Place != directory.Live:
		return s.Vault.DestroyKey(ctx, id)
	case !bound && !s.isKeying(id):
		return s.destroyUnlessBound(ctx, d, id, names)
	}
	return nil
}

// destroyUnlessBound is for keys whose submits have made their proposals, or never will. drain follows those.
func (s *Sweeper) destroyUnlessBound(ctx context.Context, d *dirlog.Log, id ident.Job, names []custody.KeyName) (failures error) {
	var known bool
	if err := d.Drain(ctx, func(state *directory.State) { known = state.Knows(id) }); err != nil || known {
		return err
	}
	for _, name := range names {
		failures = errors.Join(failures, s.Vault.DestroyAttempt(ctx, name))
	}
	return failures
}

// NoteKeying keeps this node's sweep from a job's keys until done is called or ctx ends. Another leader's sweep
// knows nothing of that, so the submit may bind its key only if checkTenure passes after it has stored it.
func (s *Sweeper) NoteKeying(ctx context.Context, d *dirlog.Log, id ident.Job) (checkTenure func() error, done func()) {
	changed := d.LeaderChanged()
	ctx, end := context.WithCancel(ctx) // A submit's slices share its context, and each needs an entry of its own.
	s.keying.Store(ctx, id)
	return func() error {
		select {
		case <-changed:
			return api.Errorf(api.Unavailable, "the directory's leader changed while the job's key was being stored")
		default:
			return nil
		}
	}, func() { s.keying.Delete(ctx); end() }
}

func (s *Sweeper) isKeying(id ident.Job) bool {
	for ctx, keyed := range s.keying.Range {
		if keyed == id && ctx.(context.Context).Err() == nil {
			return true
		}
	}
	return false
}
