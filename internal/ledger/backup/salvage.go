package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"capline/internal/jobstatus"
	"capline/internal/kernel"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/replica"
	"capline/internal/ledger/setup"
	"capline/internal/migrate"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

// A Damage is what kept a salvage from reading the whole of one disk's copy of a group.
type Damage struct {
	Group   ident.Shard   `json:"group"`
	Ledger  layout.NodeID `json:"ledger"`
	Problem string        `json:"problem"`
}

// A salvage is the disks that are being read, and the damage found on them so far.
type salvage struct {
	survivors []setup.LedgerConfig
	damaged   []Damage
}

// Salvage makes a backup in dir from the disks of stopped ledgers, for a cluster that can no longer form a quorum.
// It takes each group from the disk that has got furthest. That may lack the last results that were acknowledged.
// A shard that is ahead of a rolled-back directory on every disk cannot be restored with it, and is left out.
func Salvage(dir string, survivors []setup.LedgerConfig) (Label, error) {
	for _, config := range survivors {
		if config.Incarnation != survivors[0].Incarnation {
			return Label{}, errors.New("the configs are not all of one cluster, or a restore has come between them")
		}
		if err := config.CheckData(); err != nil {
			return Label{}, err
		}
	}
	disks := &salvage{survivors: survivors}
	found, err := furthest(disks, layout.Directory, migrate.NewDirectory, func(s migrate.Directory) []uint64 { return []uint64{s.Version()} })
	if err != nil {
		return Label{}, err
	}
	var leftOut []ident.Shard
	label, err := write(dir, survivors[0].Vault(), found.Layout().ReadyShards(), func(f folder, group ident.Shard) error {
		if group == layout.Directory {
			return f.save(group, found.Snapshot())
		}
		state, err := furthest(disks, group, newShardCopy, func(s shardCopy) []uint64 {
			if s.Convert(); s.aheadOf(found.State) {
				return []uint64{0} // behind any other
			}
			return s.progress()
		})
		if err != nil {
			return err
		}
		if state.aheadOf(found.State) {
			state, leftOut = newShardCopy(), append(leftOut, group)
			state.Convert()
		}
		return f.save(group, state.Snapshot())
	})
	label.LeftOut, label.Damaged = leftOut, disks.damaged
	return label, err
}

// A shardCopy is a shard's state that no replica keeps.
type shardCopy struct {
	*migrate.Machine
	kernel *kernel.Kernel
}

func newShardCopy() shardCopy {
	k := new(kernel.Kernel)
	return shardCopy{migrate.Shard(k), k}
}

// aheadOf reports whether the shard has heard of a merge or a job that the directory lacks.
func (s shardCopy) aheadOf(d *directory.State) bool {
	unknown := func(j *kernel.Job) bool { return !d.Knows(j.Order().ID) }
	return s.kernel.MergeCount() > len(d.Merges()) || slices.ContainsFunc(s.kernel.Jobs(), unknown)
}

// progress only ever rises along a shard's log, when compared in order: jobs come and go only with the version.
func (s shardCopy) progress() []uint64 {
	var work uint64
	for _, j := range s.kernel.Jobs() {
		work += directory.Work(new(jobstatus.Of(j)))
	}
	return []uint64{s.kernel.Version(), work}
}

func furthest[T any, S replica.Machine[T]](disks *salvage, group ident.Shard, empty func() S, progress func(S) []uint64) (best S, err error) {
	var most []uint64
	var failures []error
	for _, config := range disks.survivors {
		state := empty()
		damage, err := replica.Salvage(config.GroupsDir(), replica.GroupID(group), state)
		if err != nil {
			if failures = append(failures, fmt.Errorf("ledger %d: %w", config.Node, err)); !neverHeld(config, group, err) {
				damage = err.Error()
			}
		} else if got := progress(state); slices.Compare(got, most) > 0 {
			best, most = state, got
		}
		if damage != "" {
			disks.damaged = append(disks.damaged, Damage{group, config.Node, damage})
		}
	}
	if most == nil {
		return best, fmt.Errorf("none of these disks has %s: add the config of a ledger that held it\n%w", layout.GroupName(group), errors.Join(failures...))
	}
	return best, nil
}

// neverHeld tells a disk that has no business with a group from one that has lost its folder.
func neverHeld(config setup.LedgerConfig, group ident.Shard, err error) bool {
	isThis := func(node layout.Node) bool { return node.ID == config.Node }
	return errors.Is(err, fs.ErrNotExist) && !slices.ContainsFunc(config.LatestLayout().Members(group), isThis)
}
