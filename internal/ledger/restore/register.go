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
	wholePatience  = time.Second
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
	if ctx.Err() == nil {
		k.opened.CompareAndSwap(nil, new(time.Now()))
	}
	k.Inherited()
	pruning.Go(func() { k.holdInquest(ctx, d) })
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
	k.keepFacts(ctx, d, own)
}

// keepFacts starts with a whole piece, so that soon nothing rests on what an earlier leader, or an earlier release, saved.
//
// A large fleet's takes seconds, in which no job could open. So the pieces after a slow one go on from what was acknowledged before it,
// as they would have with no election. A life's first piece has nothing before it, and is awaited.
func (k *Keeper) keepFacts(ctx context.Context, d *dirlog.Log, own *register.Register) {
	var beside sync.WaitGroup
	defer beside.Wait()
	for ctx.Err() == nil {
		writing, written := context.WithCancel(ctx)
		beside.Go(func() {
			var whole uint64
			saved := k.persist(ctx, d, func() (err error) { whole, err = saveFacts(ctx, d, own, 0); return err })
			if written(); saved {
				if err := own.Prune(ctx, whole); err != nil && ctx.Err() == nil {
					k.Logger.Warn("cannot remove old pieces of the register", "error", err)
				}
			}
		})
		for sleep.For(writing, wholePatience) && !d.Saving() {
		}
		for pieces := 1; ctx.Err() == nil && (pieces < piecesPerWhole || writing.Err() == nil); pieces++ {
			for d.Await(ctx, func(v *dirlog.View) bool { return v.LastFact > v.Saved }) != nil && sleep.For(ctx, rpc.RetryPause) {
			}
			k.persist(ctx, d, func() error { _, err := saveFacts(ctx, d, own, d.View().Saved); return err })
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
	d.Inspect(func(state *directory.State) {
		facts, to = append(state.Facts(from), state.HistoryFact(from)), state.Version()
	})
	if err = own.Save(ctx, from, to, facts); err == nil {
		_, err = d.Commit(ctx, directory.Command{Saved: &directory.Saved{Version: to}}, nil)
	}
	return to, err
}
