package witness

import (
	"context"
	"errors"
	"slices"
	"time"

	"capline/internal/base/blob"
	"capline/internal/base/sleep"
	"capline/internal/ledger/replica"
	"capline/internal/ledger/setup"
	"capline/internal/proto/api"
	"capline/internal/proto/layout"
)

// A store that has been the witness may prove a rollback that the cluster has run on from. No log's marks stop for that,
// so the verdict goes in the directory's log, as a machine's does. The store is left as it is, for the latest disks.

// A former witness that cannot be released is tried again after a pause that doubles up to this.
const longestReleasePause = time.Minute

// consult returns replica.ErrLostHistory if a store proves a rollback. This ledger then sees to it that the cluster stops.
func (k *Keeper) consult(ctx context.Context, location string, store blob.Store) error {
	marks := k.host.Marks()
	err := k.eachGroup(ctx, func(ctx context.Context, group replica.GroupID) error { return marks.ConsultWitness(ctx, group, store) })
	if errors.Is(err, replica.ErrLostHistory) && !k.owesStop.Swap(true) {
		k.Logger.Error("the cluster stops, since a former witness proves that it was rolled back: see `capline cluster status`", "witness", location)
	}
	return err
}

func (k *Keeper) refuseIfShowsRollback(ctx context.Context, location string, store blob.Store) error {
	const rolledBack = "the witness was not changed, since the cluster was rolled back: that store has been its witness, " +
		"and shows confirmed entries that the ledgers and the blob store lack. "
	switch err := k.consult(ctx, location, store); {
	case err == nil:
		return nil
	case !errors.Is(err, replica.ErrLostHistory):
		return api.Errorf(api.Unavailable, "nothing was changed, since the new witness's marks could not be compared with the blob store's: %s", firstLine(err))
	}
	if err := k.stop(ctx); err != nil {
		return api.Errorf(api.RolledBack, rolledBack+"The cluster stops once its directory has a leader (%v). Repeat this if ledger %d restarts before that", err, k.Ledger.Node)
	}
	return api.Errorf(api.RolledBack, rolledBack+"The cluster has stopped. Put back their latest disks and store, or restore it")
}

func (k *Keeper) stop(ctx context.Context) error {
	err := k.StopCluster(ctx)
	if err == nil {
		k.owesStop.Store(false)
	}
	return err
}

// retryStop repeats a verdict until the directory has it.
func (k *Keeper) retryStop(ctx context.Context) {
	for sleep.For(ctx, lookEvery) {
		if !k.owesStop.Load() {
			continue
		}
		if err := k.stop(ctx); err != nil {
			k.Logger.Debug("cannot tell the directory of the rollback yet", "error", err)
		}
	}
}

// releaseFormer consults each former witness and tells it that it was left, while this ledger leads the directory under the latest choice.
// One that is down must still be told when it returns, or ledgers that went back to its time would believe it.
// None is told while the history is in doubt, since it may have the true one, which the operator can still put back.
func (k *Keeper) releaseFormer(ctx context.Context) {
	for pause := lookEvery; sleep.For(ctx, pause); {
		choice := k.chosen()
		leads := func(s replica.Status) bool {
			return s.Group == replica.GroupID(layout.Directory) && s.Role == replica.Leader && s.Witness == choice.Number && s.Doubt == replica.Doubt{}
		}
		if len(choice.Former) == 0 || !slices.ContainsFunc(k.Replicas(), leads) {
			pause = lookEvery
			continue
		}
		for _, former := range slices.Backward(choice.Former) {
			if err := k.release(ctx, former); err != nil {
				k.Logger.Debug("cannot release a former witness yet", "witness", former.Location, "error", firstLine(err))
			}
		}
		pause = min(2*pause, longestReleasePause)
	}
}

func (k *Keeper) release(ctx context.Context, former setup.WitnessChoice) (err error) {
	marks := k.host.Marks()
	marks.Witness, err = former.Open(k.Open)
	if err != nil {
		return err
	}
	if err := k.consult(ctx, former.Location, marks.Witness.Store); err != nil {
		return err
	}
	if !k.IsProven() {
		return errors.New("the cluster's history is in doubt")
	}
	// The present witness may be the same store by another name, whose mark a group still needs until it has taken the choice up.
	// The directory has, so ledgers that go back stop from now on, even if some shard has no leader.
	health := k.Mesh.Survey(ctx)
	lags := func(group layout.Group) bool { return !group.Creating && !health.HasTakenUpWitness(group) }
	err = k.eachGroup(ctx, func(ctx context.Context, group replica.GroupID) error {
		if int(group) >= len(health.Layout.Groups) || lags(health.Layout.Groups[group]) {
			return errors.New("it has yet to take up the present witness")
		}
		return marks.ReleaseWitness(ctx, group)
	})
	if err != nil {
		return err
	}
	k.Logger.Info("a former witness has been released", "witness", former.Location)
	if err := k.adopt(k.chosen().Without(former)); err != nil {
		return err
	}
	return k.compare(ctx)
}
