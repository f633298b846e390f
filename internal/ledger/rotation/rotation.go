// Package rotation gives a cluster a new secret.
//
// The secret never travels between servers, since every channel that they have may be the thief's too. The command makes it,
// keeps it in a folder, and swaps each log's mark for one under its key. That stops the ledgers that lack it, with nothing lost.
// The operator then carries it to each server. The directory's mark goes first, so of two rotations exactly one gets anywhere.
// model/rotation.pml checks the order, and journal/rotation.md has the reasons.
package rotation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"capline/internal/ledger/control"
	"capline/internal/ledger/custody"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/mesh"
	"capline/internal/ledger/replica"
	"capline/internal/ledger/restore"
	"capline/internal/ledger/setup"
	"capline/internal/migrate"
	"capline/internal/proto/api"
	"capline/internal/proto/layout"
)

const (
	directoryGroup = replica.GroupID(layout.Directory)
	// askWithin is how long the cluster has to say that it is settled.
	askWithin = 5 * time.Second
	// groupsAtOnce bounds the memory for snapshots that are being sealed again.
	groupsAtOnce = 4
)

var errOtherRotation = api.Errorf(api.Conflict, "the cluster's secret has been rotated since this config was made. If that run was cut off, repeat it with its own folder. "+
	"To rotate once more, give a present config. If the run was not yours, or its folder is lost, see docs/recovery.md")

// Options are what a rotation needs besides a config.
type Options struct {
	// Store is the config's blob store. Ledgers reaches the cluster under that config, and need find nobody.
	Store   *setup.Store
	Ledgers *mesh.Mesh
	// Addrs are the placers' addresses for the new tokens. There must be one.
	Addrs []string
}

// Rotated describes what a rotation left in its folder, and what of the cluster the operator should check.
type Rotated struct {
	Rotations uint32    `json:"rotations"`
	Accounts  []Account `json:"accounts"`
	// Layout has the ledgers, added placers and mirrors, and Witness that store. Whoever had the secret could have changed any.
	Layout  layout.Layout `json:"layout"`
	Witness string        `json:"witness"`
	// NeedsVouch tells that nothing will be dealt until a muster and `capline cluster vouch`.
	NeedsVouch bool `json:"needs_vouch"`
	// Repeated tells that the folder had all this already, and nothing was changed.
	Repeated bool `json:"repeated"`
}

// Rotate gives the config's cluster a new secret, and writes into dir what its servers and users need.
// If it fails or is killed, it must be repeated with the same dir, which has the only copy of that secret.
func Rotate(ctx context.Context, dir string, config setup.LedgerConfig, options Options) (Rotated, error) {
	f, err := openFolder(dir)
	if err != nil {
		return Rotated{}, err
	}
	defer f.close()
	if done, is, err := f.finished(config); is || err != nil {
		return done, err
	}
	r := &rotation{Options: options, folder: f, before: config}
	if r.pending, err = f.pendingAfter(config); err != nil {
		return Rotated{}, err
	}
	r.after = config.WithSecret(custody.Secret(r.Secret))
	r.marks = restore.Marks(r.Store, r.after.Vault())
	if err := r.check(ctx); err != nil {
		return Rotated{}, err
	}
	if err := f.write(pendingFile, r.pending); err != nil {
		return Rotated{}, err
	}
	rotated, err := r.rekey(ctx)
	if errors.Is(err, replica.ErrOtherKey) {
		return Rotated{}, errOtherRotation
	} else if err == nil {
		rotated.Accounts, err = f.writeAccounts(r.after, r.Accounts, r.Addrs)
	}
	if err == nil {
		err = f.finish(r.after, rotated)
	}
	if err != nil {
		return Rotated{}, api.Errorf(api.Unavailable, "the rotation is unfinished, and the cluster may have stopped: keep %s, and repeat this command: %v", dir, err)
	}
	return rotated, nil
}

type rotation struct {
	Options
	pending
	folder        folder
	before, after setup.LedgerConfig
	// marks are under the new secret.
	marks replica.Marks
}

// check refuses, while nothing has changed, a cluster that the rotation could not finish with.
func (r *rotation) check(ctx context.Context) error {
	unchanged := func(code api.Code, format string, args ...any) error {
		return api.Errorf(code, "nothing was changed, since "+format, args...)
	}
	if err := r.Store.Check(ctx); err != nil {
		return unchanged(api.Unavailable, "the blob store cannot be used: %v. Run this with the ledgers' credentials", err)
	}
	vault := r.before.Vault()
	at, err := restore.Marks(r.Store, vault).Point(ctx, directoryGroup)
	switch {
	case r.Fenced && err == nil && at.Index > 0: // The store has gone back since, and perhaps the ledgers with it.
		r.Doubted = true
		return nil
	case r.Fenced && (err == nil || errors.Is(err, replica.ErrMarkLost)):
		return nil
	case errors.Is(err, replica.ErrLaterKey) && r.folder.has(pendingFile):
		return nil
	case errors.Is(err, replica.ErrLaterKey):
		return errOtherRotation
	case errors.Is(err, replica.ErrRetired):
		return unchanged(api.Refused, "the config is from before a restore: give one that the restore wrote")
	case r.Fenced:
		return unchanged(api.Unavailable, "the blob store cannot be read: %v", err)
	}
	witness, err := r.before.CurrentWitness(ctx, r.Store)
	var seen restore.Witnessed
	if err == nil {
		seen, err = restore.AskWitness(ctx, r.Store, witness, vault, "")
	}
	if err != nil {
		return unchanged(api.Unavailable, "%v. If the witness is gone, first replace it with `capline cluster witness`", err)
	}
	logs, err := restore.ReadLogs(ctx, r.Store, vault, "")
	if err != nil {
		return unchanged(api.Unavailable, "the blob store cannot be read: %v", err)
	} else if seen.Check(logs) != nil {
		return unchanged(api.Refused, "the witness shows more than this blob store has. Give the cluster's own store, and see `capline cluster status`")
	}
	if logs = logs.Opened(); len(logs) == 0 || logs[0].Marks.Name != r.marks.Name || !logs[0].Stored.Whole() {
		return unchanged(api.Refused, "the blob store lacks this cluster's whole directory. Start the ledgers on this release, and let them mend it: see `capline cluster status`")
	}
	// It may only be unmounted. The rotation would void its marks, and the stamps that stand in for those of an empty one.
	if witness.Store != nil && seen[r.marks.Name].Index == 0 {
		return unchanged(api.Refused, "the witness has no mark of this cluster. If it is only away, bring it back. Otherwise start the ledgers, and let them mend it")
	}
	r.note(logs[0].State)
	if witness.Store != nil {
		r.Doubted = logs[0].IsCold() || logs[0].Doubt().Open()
		return nil
	}
	asking, cancel := context.WithTimeout(ctx, askWithin)
	defer cancel()
	settled, _ := control.IsSettled(asking, r.Ledgers) // One that does not answer is not.
	r.Doubted = !settled
	return ctx.Err()
}

// note takes what the rest of the rotation needs from a reading of the directory.
func (r *rotation) note(state *directory.State) {
	r.Accounts, r.Layout = state.StaleAfter(r.after.Vault().Rotations()), state.Layout()
}

// fence takes the directory's mark. From then on the old ledgers can mend nothing, so the rotation must end whatever the store loses.
// The new ledgers mend that, and an account that was made in the last moments may then need `reissue`.
func (r *rotation) fence(ctx context.Context) error {
	sound, doubt, err := r.marks.Rekey(ctx, directoryGroup, r.Doubted)
	if err != nil {
		return err
	} else if !sound && !r.Fenced {
		return errors.New("the blob store has lost the directory's mark: start the ledgers as they are, and let them mend it")
	}
	r.Fenced, r.Doubted = true, r.Doubted || doubt
	state := migrate.NewDirectory()
	stored, err := replica.ReadStored(ctx, r.Store, r.marks, directoryGroup, state)
	if err == nil && stored.Whole() {
		r.note(state.State)
	} else if errors.Is(err, replica.ErrNoChain) {
		err = nil
	}
	return errors.Join(err, r.folder.write(pendingFile, r.pending))
}

func (r *rotation) rekey(ctx context.Context) (rotated Rotated, _ error) {
	if err := r.fence(ctx); err != nil {
		return rotated, err
	}
	r.after.Layout = r.Layout
	groups := r.Layout.Groups
	doubts := make([]bool, len(groups))
	err := eachGroup(groups, func(i int, group replica.GroupID) error {
		sound, doubt, err := r.marks.Rekey(ctx, group, r.Doubted)
		doubts[i] = doubt || !sound && r.Doubted
		return err
	})
	if err == nil {
		err = r.rekeyWitness(ctx)
	}
	if err == nil {
		err = eachGroup(groups, func(_ int, group replica.GroupID) error { return r.marks.Reseal(ctx, group) })
	}
	return Rotated{Rotations: r.after.Vault().Rotations(), Layout: r.Layout, Witness: r.after.Witness.Location, NeedsVouch: slices.Contains(doubts, true)}, err
}

// rekeyWitness reads the choice only now, since no log can take up a later one under the earlier secret.
func (r *rotation) rekeyWitness(ctx context.Context) (err error) {
	if r.after.Witness, err = r.before.CurrentChoice(ctx, r.Store); err != nil {
		return err
	}
	marks := r.marks
	if marks.Witness, err = r.after.Witness.Open(r.before.OpenWitness); err != nil {
		return err
	}
	return eachGroup(r.after.Layout.Groups, func(_ int, group replica.GroupID) error {
		if err := marks.CheckSetting(ctx, group); err != nil || marks.Witness.Store == nil {
			return err
		}
		_, _, err := marks.AtWitness().Rekey(ctx, group, false)
		return err
	})
}

func eachGroup(groups []layout.Group, do func(i int, group replica.GroupID) error) error {
	var work errgroup.Group
	work.SetLimit(groupsAtOnce)
	for i, group := range groups {
		work.Go(func() error {
			if err := do(i, replica.GroupID(group.ID)); err != nil {
				return fmt.Errorf("%s: %w", layout.GroupName(group.ID), err)
			}
			return nil
		})
	}
	return work.Wait()
}
