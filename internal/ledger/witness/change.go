package witness

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"capline/internal/base/blob"
	"capline/internal/ledger/mesh"
	"capline/internal/ledger/replica"
	"capline/internal/ledger/rpc"
	"capline/internal/ledger/setup"
	"capline/internal/proto/api"
	"capline/internal/proto/layout"
)

const (
	trialWithin     = 20 * time.Second
	directoryWithin = 20 * time.Second
)

var (
	changeRPC = rpc.Path[string, setup.WitnessChoice]("/v1/witness/change")
	tryRPC    = rpc.Path[string, struct{}]("/v1/witness/try")
)

// Change has one ledger make a location the cluster's witness, or drop that if the location is empty. It needs the blob store,
// and no quorum unless the cluster has no witness yet. It returns once the choice is safe, which is before every log has taken it up.
func Change(ctx context.Context, ledgers *mesh.Mesh, addr, location string) (setup.WitnessChoice, error) {
	return changeRPC.CallAt(ctx, ledgers, addr, location)
}

func (k *Keeper) change(ctx context.Context, location string) (setup.WitnessChoice, error) {
	if err := k.compare(ctx); err != nil {
		return setup.WitnessChoice{}, api.Errorf(api.Unavailable, "nothing was changed, since the blob store, which keeps the choice, cannot be used: %v", err)
	}
	present := k.chosen()
	if present.Number != 0 && present.Location == location {
		return present, nil
	}
	next := present.Next(location, uint32(time.Now().Unix()))
	setting, err := next.Open(k.Open)
	if err != nil {
		return present, api.Errorf(api.Invalid, "%v", err)
	}
	if location != "" {
		if err := k.tryEverywhere(ctx, location, setting.Store); err != nil {
			return present, err
		}
		if err := k.refuseIfShowsRollback(ctx, location, setting.Store); err != nil {
			return present, err
		}
	}
	next.Forced, err = k.handOver(ctx, setting)
	if err != nil {
		return present, err
	} else if next.Forced {
		next.Unread = present.Number
	}
	decided, err := k.Ledger.DecideWitness(ctx, k.Store, present, next)
	if err == nil {
		err = k.adopt(decided)
	}
	if err == nil {
		err = k.compare(ctx)
	}
	if err != nil {
		return present, api.Errorf(api.Unavailable, "the change may not have been made, so repeat it: %v", err)
	} else if decided.Location != location {
		return decided, api.Errorf(api.Conflict, "%v", setup.ErrOtherChoice)
	}
	return decided, nil
}

// tryEverywhere has each ledger that answers try a location, with its own credentials and against its own folders.
func (k *Keeper) tryEverywhere(ctx context.Context, location string, store blob.Store) error {
	if _, err := k.serveTry(ctx, location); err != nil {
		return err
	}
	err := within(ctx, trialWithin, func(ctx context.Context) error { return blob.TryCells(ctx, store, k.trialKey(), blob.FewRaces) })
	if err != nil {
		return api.Errorf(api.Invalid, "nothing was changed, since %s cannot keep marks: %v", location, err)
	}
	var mu sync.Mutex
	var refusal error
	k.eachPeer(func(peer layout.Node) {
		if k.Mesh.Ask(ctx, peer).Error != "" {
			return
		}
		ctx, cancel := context.WithTimeout(ctx, 2*trialWithin)
		defer cancel()
		if _, err := tryRPC.CallAt(ctx, k.Mesh, peer.Addr, location); api.CodeOf(err) == api.Invalid {
			mu.Lock()
			defer mu.Unlock()
			refusal = err
		}
	})
	return refusal
}

func (k *Keeper) trialKey() string {
	return fmt.Sprintf("marks/%s/choice-%d", k.host.Marks().Name, k.Ledger.Node)
}

func (k *Keeper) serveTry(ctx context.Context, location string) (none struct{}, _ error) {
	folders := []string{k.Ledger.Data, cmp.Or(k.Ledger.Folder, k.Ledger.Data)}
	if err := setup.CheckWitness(location, k.Ledger.Blobs, k.Mesh.Layout(), folders...); err != nil {
		return none, api.Errorf(api.Invalid, "%v", err)
	}
	store, err := k.Open(location)
	if err == nil {
		err = within(ctx, trialWithin, func(ctx context.Context) error {
			if setup.GuardStore(store, location, k.Ledger.Vault().Root()).Check(ctx) == nil {
				return errors.New("it is the cluster's blob store by another name, or a copy of that")
			}
			return blob.TryRights(ctx, store, k.trialKey())
		})
	}
	if err != nil {
		return none, api.Errorf(api.Invalid, "nothing was changed, since ledger %d cannot use %s as a witness: %v", k.Ledger.Node, location, err)
	}
	return none, nil
}

// handOver gives the next witness, if there is one, the present marks. It reports whether the present witness could not be read.
// No change may hide a rollback, whether a witness shows that or a muster has yet to.
func (k *Keeper) handOver(ctx context.Context, next replica.Witness) (forced bool, _ error) {
	marks := k.host.Marks()
	if marks.Witness.Store != nil {
		err := k.eachGroup(ctx, func(ctx context.Context, group replica.GroupID) error {
			return cmp.Or(covers(ctx, marks, group), marks.SeedWitness(ctx, group, replica.Witness{}))
		})
		switch {
		case errors.Is(err, replica.ErrReleased):
			return false, api.Errorf(api.RolledBack, "nothing was changed, since the cluster was rolled back: its witness says that it was replaced or dropped, "+
				"and neither the ledgers nor the blob store know of that. Put back their latest disks and store, or restore the cluster")
		case errors.Is(err, errShort):
			return false, api.Errorf(api.RolledBack, "nothing was changed, since %v. Unless a ledger has those, and heals the store in a moment, "+
				"the cluster was rolled back: see `capline cluster status`", errShort)
		case err != nil:
			k.Logger.Warn("the witness cannot be read, so the cluster will deal nothing until a muster and `capline cluster vouch`", "error", firstLine(err))
			return true, nil
		}
	}
	if next.Store == nil {
		return false, nil
	}
	err := k.eachGroup(ctx, func(ctx context.Context, group replica.GroupID) error { return marks.SeedWitness(ctx, group, next) })
	if err != nil {
		return false, api.Errorf(api.Unavailable, "nothing was changed, since the new witness could not be given the marks: %s", firstLine(err))
	}
	if marks.Witness.Store == nil {
		if err := within(ctx, directoryWithin, k.LogColdStart); err != nil {
			return false, api.Errorf(api.Unavailable, "nothing was changed, since a cluster takes a first witness only while its directory has a leader: %v", err)
		}
	}
	return false, nil
}

func firstLine(err error) string {
	line, _, _ := strings.Cut(err.Error(), "\n")
	return line
}
