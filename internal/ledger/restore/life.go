package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"path"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"capline/internal/base/blob"
	"capline/internal/ledger/custody"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/dirlog"
	"capline/internal/ledger/life"
	"capline/internal/ledger/replica"
	"capline/internal/migrate/register"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

// One incarnation of a cluster serves from a store. Before it saves anything, or opens after a restore, it ends all the
// others and claims a life that is later than theirs. It ends none that is running, since that restore is most likely a mistake.

const (
	// Each asking costs a running cluster an election, so the pause before the next doubles between these.
	shortestAskPause, longestAskPause = 2 * time.Second, time.Minute
	retireTimeout                     = 2 * time.Minute

	directoryGroup = replica.GroupID(layout.Directory)
)

// Marks says where this incarnation's groups keep their marks.
func Marks(store blob.Store, vault *custody.Vault) replica.Marks {
	return marksOf(store, vault, vault.Incarnation())
}

func marksOf(store blob.Store, vault *custody.Vault, incarnation ident.Hash) replica.Marks {
	const purpose = "marks"
	return replica.Marks{Store: store, Name: ident.Hash(vault.Root()).String() + "/" + incarnation.String(), Key: vault.Derive(purpose), Earlier: vault.DeriveEarlier(purpose)}
}

// claimLife returns once the directory has begun its life, or ctx has ended.
func (k *Keeper) claimLife(ctx context.Context, d *dirlog.Log) {
	var last error
	var askAt time.Time
	pause := shortestAskPause
	k.persist(ctx, d, func() error {
		if time.Now().Before(askAt) {
			return last
		}
		if last = k.tryClaim(ctx, d); errors.Is(last, replica.ErrAlive) || errors.Is(last, errRebuffed) {
			askAt, pause = time.Now().Add(pause), min(2*pause, longestAskPause)
		}
		return last
	})
}

// Asking again would end a cluster that runs, at its first outage, for a restore that was started by mistake.
var errRebuffed = errors.New("the earlier ledgers are still running, on this blob store or on another with the same witness, or were when these started, so these never open: " +
	"stop the earlier ones and run `capline restore` again, or leave them and run `capline verify` if you only mean to check the backup")

// Lives says what the store knows of the order of the cluster's incarnations, as far as a ledger that starts needs it.
func (k *Keeper) Lives(ctx context.Context) (register.Lives, error) {
	return k.Register.Lives(ctx, false)
}

func (k *Keeper) tryClaim(ctx context.Context, d *dirlog.Log) error {
	var begun, restored, rebuffed bool
	var known uint32
	var expected directory.Expected
	err := d.Barrier(ctx, func(state *directory.State) {
		begun, restored, rebuffed = state.HasBegun(), state.AwaitsRegister(), state.WasRebuffed()
		known, expected = state.CurrentLife(), state.ExpectedRegister()
	})
	switch {
	case err != nil || begun:
		return err
	case rebuffed:
		return errRebuffed
	case restored:
		if _, err := k.readPast(ctx, expected); err != nil { // One that cannot open leaves the others as they are.
			return err
		}
	}
	lives, err := k.Register.Lives(ctx, true)
	if err = cmp.Or(err, lives.Outranked()); err != nil {
		return err
	}
	ended, err := k.retireDirectories(ctx)
	if err == nil {
		err = k.retireAtWitness(ctx)
	}
	if restored && errors.Is(err, replica.ErrAlive) {
		_, err = d.Commit(ctx, directory.Command{Rebuff: new(struct{})}, nil)
		return cmp.Or(err, errRebuffed)
	} else if err != nil {
		return err
	}
	known = max(known, lives.Latest)
	// The time orders this life after those of a store that was lost whole, which only their backups remember.
	now, _ := k.Clock.Now()
	claimed, err := life.Of(k.Blobs, k.Vault).Claim(ctx, max(known+1, uint32(min(max(0, now.Earliest.Unix()), math.MaxUint32-math.MaxUint16))))
	if err == nil {
		_, err = d.Commit(ctx, directory.Command{Begin: &directory.Begin{Life: claimed, Ended: ended}}, nil)
	}
	return err
}

// eachOther visits, side by side, the other incarnations that have had marks.
func (k *Keeper) eachOther(ctx context.Context, visit func(context.Context, replica.Marks, []replica.GroupID) error) error {
	ctx, cancel := context.WithTimeout(ctx, retireTimeout)
	defer cancel()
	own := Marks(k.Blobs, k.Vault)
	marked, err := replica.MarkedGroups(ctx, k.Blobs, path.Dir(own.Name))
	if err != nil {
		return err
	}
	var visits errgroup.Group
	for name, groups := range marked {
		if other := own; name != own.Name {
			other.Name = name
			visits.Go(func() error { return visit(ctx, other, groups) })
		}
	}
	return visits.Wait()
}

// retireDirectories is enough to end the others, since no call is answered, and no shard deals for long, without a directory.
// It returns them all.
func (k *Keeper) retireDirectories(ctx context.Context) (ended []ident.Hash, err error) {
	var mu sync.Mutex
	err = k.eachOther(ctx, func(ctx context.Context, other replica.Marks, _ []replica.GroupID) error {
		name := path.Base(other.Name)
		err := other.CheckUnretired(ctx, directoryGroup)
		if errors.Is(err, replica.ErrRetired) {
			err = nil
		} else if err == nil {
			err = other.RetireIfStopped(ctx, directoryGroup)
		}
		if errors.Is(err, replica.ErrAlive) {
			return fmt.Errorf("the incarnation %.12s of this cluster uses the same blob store, and %w: stop whichever is not the cluster", name, err)
		}
		mu.Lock()
		defer mu.Unlock()
		if id := (ident.Hash{}); id.UnmarshalText([]byte(name)) == nil {
			ended = append(ended, id)
		}
		return err
	})
	return ended, err
}

// retireAtWitness ends the others wherever their store is. So a restore on a copy of the store finds a cluster that runs on.
// This store may be empty, or from before they began, so the witness must name them too.
func (k *Keeper) retireAtWitness(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, retireTimeout)
	defer cancel()
	own := Marks(k.Blobs, k.Vault)
	if own.Witness = k.CurrentWitness(); own.Witness.Store == nil {
		return nil
	}
	names, err := replica.WitnessedNames(ctx, own.Witness.Store, path.Dir(own.Name))
	if err != nil {
		return fmt.Errorf("the witness cannot be read: %w", err)
	}
	marked, err := replica.MarkedGroups(ctx, k.Blobs, path.Dir(own.Name))
	if err != nil {
		return err
	}
	for name := range marked {
		names[name] = true
	}
	delete(names, own.Name)
	var retiring errgroup.Group
	for name := range names {
		other := own.AtWitness()
		other.Name = name
		retiring.Go(func() error { return other.RetireIfStopped(ctx, directoryGroup) })
	}
	return retiring.Wait()
}
