package restore

import (
	"context"
	"errors"
	"sync"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/dirlog"
	"capline/internal/ledger/lead"
	"capline/internal/ledger/life"
	"capline/internal/ledger/replica"
)

const retryPause, uploadPause = 250 * time.Millisecond, 50 * time.Millisecond

// Run opens the directory if it is new or restored, and keeps the earlier incarnations ended, for as long as this node leads.
func (k *Keeper) Run(ctx context.Context, d *dirlog.Log) {
	k.claimLife(ctx, d)
	var chores sync.WaitGroup
	defer chores.Wait()
	chores.Go(func() { k.keepOthersEnded(ctx, d) })
	k.persist(ctx, d, func() error { return k.inherit(ctx, d) })
	if ctx.Err() == nil {
		k.opened.CompareAndSwap(nil, new(time.Now()))
	}
	k.Inherited()
	chores.Go(func() { k.holdInquest(ctx, d) })
	chores.Go(func() { k.destroySuperseded(ctx, d) })
	if !d.Saving() {
		chores.Go(func() { k.keepSpellings(ctx, d) })
		k.persist(ctx, d, func() error { return k.awaitOwnLog(ctx, d) })
	}
	k.persist(ctx, d, func() error { return k.noteReach(ctx, d) })
	chores.Go(func() { k.deleteEarlierLogs(ctx, d) })
	for sleep.For(ctx, reaffirmEvery) {
		_ = k.noteReach(ctx, d) // The probe and the marks report a store that fails.
	}
}

// awaitOwnLog tells the directory once a restore could read it from the store. Until then it acknowledges no decision.
// That takes the first leader's snapshot, and the status names a store that refuses it.
func (k *Keeper) awaitOwnLog(ctx context.Context, d *dirlog.Log) error {
	for pause := uploadPause; ; pause = min(2*pause, time.Second) {
		own, err := readDirectory(ctx, k.Blobs, Marks(k.Blobs, k.Vault))
		if err == nil && own.Stored.Whole() {
			_, err = d.Commit(ctx, directory.Command{Saved: &directory.Saved{Logged: true}}, nil)
			return err
		}
		if err != nil && !errors.Is(err, replica.ErrNoChain) {
			return err
		}
		if !sleep.For(ctx, pause) {
			return ctx.Err()
		}
	}
}

// noteReach lets a later restore see that this log is missing, and not take an earlier one, or a register, for the latest.
func (k *Keeper) noteReach(ctx context.Context, d *dirlog.Log) error {
	var own uint32
	var version uint64
	if err := d.Barrier(ctx, func(state *directory.State) { own, version = state.CurrentLife(), state.LastFact() }); err != nil {
		return err
	}
	return life.Of(k.Blobs, k.Vault).Reach(ctx, own, version)
}

// persist repeats a step until it succeeds, or until ctx ends, when it returns false.
func (k *Keeper) persist(ctx context.Context, d *dirlog.Log, step func() error) bool {
	defer d.ClearFault()
	for ctx.Err() == nil {
		err := step()
		if err == nil {
			return true
		}
		if ctx.Err() == nil && !lead.Deposed(err) {
			if d.Problem() == "" {
				k.Logger.Warn("cannot use the record of earlier ledgers in the blob store, and will keep trying", "error", err)
			}
			d.NoteFault(err)
		}
		sleep.For(ctx, retryPause)
	}
	return false
}
