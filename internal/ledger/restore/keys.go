package restore

import (
	"context"
	"path"
	"slices"
	"sync"

	"capline/internal/base/sleep"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/dirlog"
	"capline/internal/ledger/lead"
	"capline/internal/ledger/replica"
	"capline/internal/proto/ident"
)

// earlierIncarnations also lists those that have no keys now, since the store may bring back the ones that they destroyed.
func (k *Keeper) earlierIncarnations(ctx context.Context) ([]ident.Hash, error) {
	earlier, err := k.Vault.OtherIncarnations(ctx)
	if err != nil {
		return nil, err
	}
	marked, err := replica.MarkedGroups(ctx, k.Blobs, ident.Hash(k.Vault.Root()).String())
	for name := range marked {
		var other ident.Hash
		if other.UnmarshalText([]byte(path.Base(name))) == nil && other != k.Vault.Incarnation() && !slices.Contains(earlier, other) {
			earlier = append(earlier, other)
		}
	}
	return earlier, err
}

// destroySuperseded destroys the keys of the jobs that a restore ended.
func (k *Keeper) destroySuperseded(ctx context.Context, d *dirlog.Log) {
	var superseded []ident.Hash
	d.Inspect(func(state *directory.State) { superseded = state.SupersededIncarnations() })
	var wg sync.WaitGroup
	for _, incarnation := range superseded {
		wg.Go(func() { k.destroyOnceStopped(ctx, incarnation) })
	}
	wg.Wait()
}

// destroyOnceStopped seldom waits, since this life began by ending the others. Every release that kept keys kept marks.
func (k *Keeper) destroyOnceStopped(ctx context.Context, incarnation ident.Hash) {
	marks := marksOf(k.Blobs, k.Vault, incarnation)
	for failing := false; ; failing = true {
		err := marks.RetireIfStopped(ctx, directoryGroup)
		if err == nil {
			err = k.Vault.DestroyKeysOf(ctx, incarnation)
		}
		if err == nil || ctx.Err() != nil {
			return
		}
		if !failing {
			k.Logger.Warn("cannot destroy the keys of the jobs that a restore ended, and will keep trying", "error", err)
		}
		sleep.For(ctx, lead.ChoreRetry)
	}
}
