package restore

import (
	"context"
	"errors"
	"path"
	"time"

	"capline/internal/base/blob"
	"capline/internal/base/sleep"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/dirlog"
	"capline/internal/ledger/lead"
	"capline/internal/ledger/register"
	"capline/internal/ledger/replica"
)

// A store that loses its last writes also takes cells back, and undoes deletions. No copy can mend those, so the
// directory's leader makes them again. The other deletions have their own sweeps, in package sweep.

const reaffirmEvery = 30 * time.Second

// keepOthersEnded keeps the earlier incarnations' tombstones in the store, and their keys out of it, for as long as this node leads.
func (k *Keeper) keepOthersEnded(ctx context.Context, d *dirlog.Log) {
	for {
		pause := reaffirmEvery
		if k.eachOther(ctx, k.keepEnded) != nil { // The probe and the marks report a store that fails.
			pause = lead.ChoreRetry
		}
		if !sleep.For(ctx, pause) {
			return
		}
		k.destroySuperseded(ctx, d)
	}
}

// keepEnded notes that an incarnation's directory has a tombstone, and from then on sees that all its groups have one.
// That stops the ledgers that have no replica of the directory too. One that never had a tombstone may be a later one, and is left alone.
func (k *Keeper) keepEnded(ctx context.Context, other replica.Marks, groups []replica.GroupID) error {
	note := path.Join("archives/ended", other.Name)
	_, err := k.Blobs.Stat(ctx, note)
	if errors.Is(err, blob.ErrNotFound) {
		if err = other.CheckUnretired(ctx, directoryGroup); !errors.Is(err, replica.ErrRetired) {
			return err
		}
		err = k.Blobs.Create(ctx, note, []byte("This incarnation has ended.\n"))
	} else if err != nil {
		return err
	}
	for _, group := range groups {
		err = errors.Join(err, other.Retire(ctx, group))
	}
	return err
}

// keepCells keeps the register's cells from falling behind what was acknowledged, for as long as this node leads.
func (k *Keeper) keepCells(ctx context.Context, d *dirlog.Log, own *register.Register) {
	for sleep.For(ctx, reaffirmEvery) {
		var saved uint64
		var owners int
		err := d.Barrier(ctx, func(state *directory.State) {
			if state.HasSavedLife() {
				saved, owners = state.LastSaved(), len(state.Accounts(directory.Owner))
			}
		})
		if err == nil && saved > 0 {
			_ = own.Reaffirm(ctx, saved, uint32(owners)) // The probe and the marks report a store that fails.
		}
	}
}
