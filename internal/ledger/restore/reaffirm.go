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
	"capline/internal/ledger/replica"
	"capline/internal/proto/ident"
)

// A store that loses its last writes also takes cells back, and undoes deletions. No copy can mend those, so the
// directory's leader makes them again. The other deletions have their own sweeps, in package sweep.

const reaffirmEvery = 30 * time.Second

// keepOthersEnded keeps the earlier incarnations' tombstones in the store, and their keys out of it, for as long as this node leads.
// It also ends the restores that never opened.
func (k *Keeper) keepOthersEnded(ctx context.Context, d *dirlog.Log) {
	var seen strangers
	visit := func(ctx context.Context, other replica.Marks, groups []replica.GroupID) error {
		err := k.keepEnded(ctx, other, groups)
		if seen.hasOutstayed(d, other) {
			_ = k.deleteIfUnopened(ctx, d, other, groups) // A log that cannot be read is no reason for haste.
		}
		return err
	}
	for {
		pause := reaffirmEvery
		if k.eachOther(ctx, visit) != nil { // The probe and the marks report a store that fails.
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

// settledAfter is how long a store may take to make a write durable.
const settledAfter = 10 * time.Minute

// deleteEarlierLogs removes the logs of the incarnations that this one has ended, which no `delete` would reach otherwise.
// It waits until the store has long had all that this one took from them.
func (k *Keeper) deleteEarlierLogs(ctx context.Context, d *dirlog.Log) {
	for pause, settled := time.Duration(0), false; sleep.For(ctx, pause); {
		var ended []ident.Hash
		var unarchived bool
		d.Inspect(func(state *directory.State) {
			ended = state.EndedIncarnations()
			for j := range state.LiveJobs() {
				unarchived = unarchived || j.Bound <= state.LastInheriting()
			}
		})
		switch {
		case len(ended) == 0:
			return
		case unarchived:
			pause = reaffirmEvery
		case !settled:
			pause, settled = settledAfter, true
		default:
			err := k.deleteLogsOf(ctx, ended)
			if err == nil {
				return
			}
			k.Logger.Warn("cannot delete the logs of the ledgers from before the restore, and will keep trying", "error", err)
			pause = reaffirmEvery
		}
	}
}

func (k *Keeper) deleteLogsOf(ctx context.Context, ended []ident.Hash) error {
	own, err := readDirectory(ctx, k.Blobs, Marks(k.Blobs, k.Vault))
	if err == nil && !own.Stored.Whole() {
		err = errors.New("the blob store lacks a part of this directory's own log")
	}
	for _, incarnation := range ended {
		if err == nil {
			err = marksOf(k.Blobs, k.Vault, incarnation).DeleteStored(ctx)
		}
	}
	return err
}
