package restore

import (
	"context"
	"sync"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/dirlog"
	"capline/internal/ledger/lead"
	"capline/internal/ledger/register"
	"capline/internal/ledger/rpc"
)

const (
	// piecesPerWhole bounds how many pieces a restore has to read.
	piecesPerWhole = 1000
	registerRetry  = 250 * time.Millisecond
)

// Run saves each new fact in the register, for as long as this node leads. Shards hear of the fact meanwhile,
// so a blob store that is down delays only its acknowledgement.
func (k *Keeper) Run(ctx context.Context, d *dirlog.Log) {
	k.claimLife(ctx, d)
	var pruning sync.WaitGroup
	defer pruning.Wait()
	pruning.Go(func() { k.keepOthersEnded(ctx, d) })
	k.persist(ctx, d, func() error { return k.inherit(ctx, d) })
	k.Inherited()
	pruning.Go(func() { k.destroySuperseded(ctx, d) })
	if !d.Saving() {
		pruning.Go(func() { k.keepSpellings(ctx, d) })
	}
	var life uint32
	var acknowledged uint64
	var own *register.Register
	d.Inspect(func(state *directory.State) { life, acknowledged = state.CurrentLife(), state.LastSaved() })
	k.persist(ctx, d, func() (err error) { own, err = k.Register.Begin(ctx, life); return err })
	k.persist(ctx, d, func() error { return k.Register.NoteOutlived(ctx, acknowledged) })
	pruning.Go(func() { k.keepCells(ctx, d, own) })
	// Starting with a whole piece means that nothing rests on what an earlier leader, or an earlier release, saved.
	for saved, pieces := uint64(0), 0; ctx.Err() == nil; pieces++ {
		from := saved
		if pieces%piecesPerWhole == 0 {
			from = 0
		}
		if k.persist(ctx, d, func() (err error) { saved, err = saveFacts(ctx, d, own, from); return err }) && from == 0 {
			whole := saved
			pruning.Go(func() {
				if err := own.Prune(ctx, whole); err != nil && ctx.Err() == nil {
					k.Logger.Warn("cannot remove old pieces of the register", "error", err)
				}
			})
		}
		for d.Await(ctx, func(v *dirlog.View) bool { return v.LastFact > saved }) != nil && sleep.For(ctx, rpc.RetryPause) {
		}
	}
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
				k.Logger.Warn("cannot use the register in the blob store, and will keep trying", "error", err)
			}
			d.NoteFault(err)
		}
		sleep.For(ctx, registerRetry)
	}
	return false
}

// saveFacts saves the facts after a version, and returns the version that the register then reaches.
func saveFacts(ctx context.Context, d *dirlog.Log, own *register.Register, from uint64) (to uint64, err error) {
	var facts []directory.Fact
	d.Inspect(func(state *directory.State) { facts, to = state.Facts(from), state.Version() })
	if err = own.Save(ctx, from, to, facts); err == nil {
		_, err = d.Commit(ctx, directory.Command{Saved: &directory.Saved{Version: to}}, nil)
	}
	return to, err
}
