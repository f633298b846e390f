package setup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"capline/internal/base/blob"
	"capline/internal/ledger/directory"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
	"capline/internal/proto/pki"
)

// A Rehearsal names the real cluster in the configs of one that only rehearses its restore. Their Blobs is the store that
// takes the rehearsal's writes, so whatever overlooks this field never finds the real one.
type Rehearsal struct {
	// Of names the real cluster in its store, which is at Reads.
	Of    pki.Root `json:"of"`
	Reads string   `json:"reads"`
}

// under puts the real store under the rehearsal's own. It leaves out what belongs to running servers: jobs' keys, marks and addresses.
func (r *Rehearsal) under(own blob.Store) (*Store, error) {
	base, err := blob.OpenReader(r.Reads)
	if err != nil {
		return nil, err
	}
	names := Store{cluster: ident.Hash(r.Of).String()}
	return GuardStore(blob.Overlay(own, base, "keys", "marks", names.key("ledgers")), r.Reads, r.Of), nil
}

// RehearsalStoreName is the folder that takes a rehearsal's writes, beside its servers' folders, unless its plan names another store.
const RehearsalStoreName = "blobs"

// Rehearse is Refound for another cluster, which only reads the real one's store. It also writes the folders of the
// plan's placers, and the token of a new operator. The shards have their first states, and the directory is still to be changed.
func Rehearse(dir string, config LedgerConfig, plan Plan, state *directory.State, states map[ident.Shard][]byte, newStore bool, extras ...Extra) error {
	plan.Ledgers, plan.Blobs = state.Layout().Addrs(), cmp.Or(plan.Blobs, filepath.Join(dir, RehearsalStoreName))
	blobs, err := plan.check()
	if err = cmp.Or(err, checkApart(config.Blobs, dir, blobs)); err == nil {
		err = checkHoldsNothing(blobs)
	}
	if err != nil {
		return api.Errorf(api.Invalid, "%v", err)
	}
	config.Server = Server{Blobs: blobs, Rehearsal: &Rehearsal{Of: config.Vault().Root(), Reads: config.Blobs}}
	operator, placers := api.NewSecret(), foundPlacers(state, plan)
	state.Rehearse(operator.Hash())
	config.Incarnation, config.Layout, config.PublicPlacers = newIncarnation(), state.Layout(), plan.PlacerAddrs()
	config.Resumes = nil
	var first bytes.Buffer
	if err := state.Snapshot()(&first); err != nil {
		return err
	}
	states[layout.Directory] = first.Bytes()
	return WriteFolder(dir, func(dir string) error {
		return errors.Join(
			writeLedgers(dir, config, states, nil, newStore, extras...),
			writePlacers(dir, config, plan, placers),
			config.writeToken(filepath.Join(dir, OperatorTokenName), api.Operator, operator),
		)
	})
}

func checkApart(store string, written ...string) error {
	for _, location := range written {
		if overlaps, err := blob.Overlap(store, location); err != nil {
			return err
		} else if overlaps {
			return fmt.Errorf("a rehearsal must not write to %s, which overlaps the real blob store %s: choose a place outside it", location, store)
		}
	}
	return nil
}

const emptyWithin = 30 * time.Second

// checkHoldsNothing goes by content, since the real store, or a copy of it, can have any name. A rehearsal would end the cluster in it.
func checkHoldsNothing(location string) error {
	store, err := blob.Open(location)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), emptyWithin)
	defer cancel()
	for info, err := range store.List(ctx, "") {
		if err != nil {
			return fmt.Errorf("cannot see that %s is empty, as a rehearsal's store must be: %w", location, err)
		}
		return fmt.Errorf("a rehearsal must not write to %s, which holds %s: give --blobs an empty place. To try a store that has moved, correct \"blobs\" in the config", location, info.Key)
	}
	return nil
}
