package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"capline/internal/base/blob"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/register"
	"capline/internal/ledger/replica"
	"capline/internal/ledger/restore"
	"capline/internal/ledger/setup"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

// A salvage whose every log reaches its mark has all that the cluster ever confirmed. Restoring it branches no history,
// so it founds no incarnation and ends no job: see setup.Resumption, and short.go for a shard that falls short.

// A restore asks a store that fails again for storePatience, and gives all its tries marksWithin.
const storePatience, marksWithin = 30 * time.Second, time.Minute

// tails has, by group, the last entry that its log knows to be committed, and all after it.
type tails map[ident.Shard][]replica.Point

// reach reports whether a group's log has all that a mark covers. One that is before the tail has gone back with the store's last writes.
func (t tails) reach(group ident.Shard, mark replica.Point) bool {
	return len(t[group]) > 0 && mark.Index < t[group][0].Index || slices.Contains(t[group], mark)
}

func (f folder) tailsFile() sealedFile {
	return sealedFile{f.vault, filepath.Join(f.dir, "tails.sealed"), fmt.Sprintf("backup %s, tails of %s", f.ID, f.vault.Incarnation())}
}

func (f folder) incarnationFile() sealedFile {
	return sealedFile{f.vault, filepath.Join(f.dir, "incarnation.sealed"), "backup " + f.ID + ", incarnation"}
}

func (f folder) saveTails(t tails) error {
	return errors.Join(
		f.tailsFile().save(func(w io.Writer) error { return json.NewEncoder(w).Encode(t) }),
		f.incarnationFile().save(func(w io.Writer) error { return json.NewEncoder(w).Encode(f.vault.Incarnation()) }),
	)
}

func (f folder) namesIncarnation() bool {
	_, err := os.Stat(f.incarnationFile().path)
	return err == nil
}

// asSalvaged returns a config of the salvage's own incarnation, since the operator's may be from before a restore.
// A salvage of release c84e5ac0 does not name it.
func (f folder) asSalvaged(config setup.LedgerConfig) setup.LedgerConfig {
	var own ident.Hash
	if f.incarnationFile().load(func(text io.Reader) error { return json.NewDecoder(text).Decode(&own) }) == nil {
		config.Incarnation = own
	}
	return config
}

// reachedMarks returns the marks of the next layout's groups, or why the salvage cannot be shown to reach them.
func (r *restorer) reachedMarks(config setup.LedgerConfig, next layout.Layout) (map[ident.Shard]replica.Point, error) {
	var held tails
	if err := r.folder.tailsFile().load(func(text io.Reader) error { return json.NewDecoder(text).Decode(&held) }); err != nil {
		return nil, errors.New("the salvage is damaged, or a restore has come between it and this config, which a salvaged ledger's own config would mend")
	}
	if !r.directory.HasBegun() || r.directory.Closed() || r.directory.IsRolledBack() {
		return nil, errStopped
	}
	opened, err := config.OpenStore()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), marksWithin)
	defer cancel()
	var marks map[ident.Shard]replica.Point
	_ = blob.Patiently(ctx, storePatience, func() error { // The last try's own error says more than that time ran out.
		marks, err = r.compareMarks(ctx, cmp.Or(r.store, opened), config, next, held)
		return err
	})
	return marks, err
}

// compareMarks wraps every failure of the store in errStoreUnread, since any other error ends the running jobs.
func (r *restorer) compareMarks(ctx context.Context, store *setup.Store, config setup.LedgerConfig, next layout.Layout, held tails) (map[ident.Shard]replica.Point, error) {
	r.short = nil
	if err := store.Check(ctx); err != nil {
		return nil, fmt.Errorf("%w: %w", errStoreUnread, err)
	}
	own := restore.Marks(store, config.Vault())
	marks, err := setup.ReadMarks(ctx, own, next)
	if errors.Is(err, replica.ErrRetired) {
		return nil, errors.New("the cluster has been restored since these ledgers served")
	} else if errors.Is(err, replica.ErrMarkLost) {
		return nil, fmt.Errorf("the blob store does not show what was confirmed in %w", err)
	} else if err != nil {
		return nil, fmt.Errorf("%w for %w", errStoreUnread, err)
	}
	// A store that has never heard of these ledgers has no marks, which would pass for marks that they reach.
	if claimant, err := register.New(store, config.Vault()).Claimant(ctx); err != nil {
		return nil, fmt.Errorf("%w: %w", errStoreUnread, err)
	} else if claimant != config.Vault().Incarnation() && (claimant != ident.Hash{} || marks[layout.Directory] == replica.Point{}) {
		return nil, errors.New("the blob store is from before these ledgers served, or a restore has used it since")
	}
	marked, err := replica.MarkedGroups(ctx, store, own.Name)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errStoreUnread, err)
	}
	for _, group := range r.folder.Groups {
		if marks[group] == (replica.Point{}) && slices.Contains(marked[own.Name], replica.GroupID(group)) {
			if _, _, err := store.Load(ctx, own.KeyOf(replica.GroupID(group))); errors.Is(err, blob.ErrNotFound) {
				return nil, fmt.Errorf("the blob store has lost the mark of %s", layout.GroupName(group))
			} else if err != nil {
				return nil, fmt.Errorf("%w: %w", errStoreUnread, err)
			}
		}
		if !held.reach(group, marks[group]) {
			if err := r.checkMayFallShort(ctx, store, group); err != nil {
				return nil, err
			}
			r.short = append(r.short, group)
		}
	}
	if succeeded, err := config.IsSucceeded(ctx, store, r.directory.Layout().Nodes); err != nil {
		return nil, fmt.Errorf("%w: %w", errStoreUnread, err)
	} else if succeeded {
		return nil, errors.New("restored ledgers have taken over from the ones that were salvaged, so it is their disks that need salvaging")
	}
	return marks, nil
}

var errStoreUnread = errors.New("the blob store cannot be read")

var errStopped = errors.New("the cluster had been rolled back, or had yet to open")

// prepareToResume takes the shards' states as they are, and returns their marks. Its error says why the jobs cannot go on.
func (r *restorer) prepareToResume(config setup.LedgerConfig, next layout.Layout) (map[ident.Shard]replica.Point, error) {
	marks, err := r.reachedMarks(config, next)
	if err != nil {
		return nil, err
	}
	for _, group := range next.ReadyShards() {
		shard := emptyShard() // One that the salvage lacks has a new number.
		if slices.Contains(r.folder.Groups, group) {
			if shard, err = r.loadShard(group); err != nil {
				return nil, err
			}
		}
		at := directory.Progress{Shard: group, Version: shard.kernel.Version(), Epoch: shard.kernel.Epoch()}
		if shard.kernel.RolledBack() || r.directory.Lacks(at) || r.directory.Following().Has(group, at.Version+1) && !slices.Contains(r.short, group) {
			return nil, errStopped
		}
		if err := r.keep(group, shard.kernel.Snapshot()); err != nil {
			return nil, err
		}
	}
	return marks, nil
}

func (r *restorer) resume(dir string, config setup.LedgerConfig, next layout.Layout, marks map[ident.Shard]replica.Point) (Restored, error) {
	former := r.directory.Layout()
	next = next.Succeeding(former)
	for _, group := range former.Groups {
		if next.Groups[group.ID].Remade = group.Remade; slices.Contains(r.short, group.ID) {
			next.Groups[group.ID].Remade = next.Version
		}
	}
	lost, err := r.cutShort()
	if err != nil {
		return Restored{}, err
	}
	r.directory.Resume(next)
	if err = r.keep(layout.Directory, r.directory.Snapshot()); err == nil {
		err = setup.Resume(dir, config, former.Nodes, next, r.states, marks, r.folder.giveCopies, r.folder.givePlacers)
	}
	if err != nil {
		return Restored{}, err
	}
	return Restored{Taken: r.folder.Taken, Layout: next, Registered: true, Resumed: true, Short: r.short, Ended: r.ended, Lost: lost}, nil
}
