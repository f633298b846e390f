package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"capline/internal/kernel"
	"capline/internal/kernel/roster"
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
	// Absent is set if the disk has no folder for the group, like that of a ledger that never started.
	Absent bool `json:"absent,omitempty"`
}

// A salvage is the disks that are being read, and the damage found on them so far.
type salvage struct {
	survivors []setup.LedgerConfig
	damaged   []Damage
	// tails has the end of the log that each group was taken from.
	tails tails
}

// Salvage makes a backup in dir from the disks of stopped ledgers, for a cluster that can no longer form a quorum.
// It takes each group from the disk that has got furthest. That may lack the last results that were acknowledged.
// A shard that is ahead of a rolled-back directory on every disk cannot be restored with it, and is left out.
// If some shards are on none of the disks, it saves the rest, and fails.
func Salvage(dir string, survivors []setup.LedgerConfig) (Label, error) {
	for _, config := range survivors {
		if config.Incarnation != survivors[0].Incarnation {
			return Label{}, errors.New("the configs are not all of one cluster, or a restore has come between them")
		}
		if err := config.CheckData(); err != nil {
			return Label{}, err
		}
		if replica.InUse(config.GroupsDir()) {
			return Label{}, fmt.Errorf("ledger %d is running on %s: stop it, or back up a cluster that works with --config", config.Node, config.Data)
		}
	}
	disks := &salvage{survivors: survivors, tails: tails{}}
	var stopped bool // The disk that has got furthest may be one that a rollback spared, and that never heard the verdict.
	found, _, err := furthest(disks, layout.Directory, migrate.NewDirectory, func(d migrate.Directory) bool {
		stopped = stopped || d.IsRolledBack()
		return true
	})
	if err != nil {
		return Label{}, err
	}
	if stopped {
		found.Do(directory.Command{Rollback: new(struct{})})
	}
	var leftOut []ident.Shard
	var missing error
	label, err := write(dir, survivors[0].Vault(), found.Layout().ReadyShards(), func(f folder, group ident.Shard) error {
		if group == layout.Directory {
			return errors.Join(f.save(group, found.Snapshot()), f.saveCopies(survivors), f.savePlacers(placersOn(survivors)), f.saveTails(disks.tails))
		}
		state, disk, err := furthest(disks, group, newShardCopy, func(s shardCopy) bool {
			s.Convert()
			return !s.aheadOf(found.State)
		})
		if missing = errors.Join(missing, err); err != nil || state.aheadOf(found.State) {
			state, leftOut = emptyShard(), append(leftOut, group)
			if delete(disks.tails, group); err == nil {
				delete(disks.tails, layout.Directory) // It is that which falls short, whatever its mark says.
			}
		}
		return errors.Join(state.doubtEnds(disk, group, found.State), f.save(group, state.Snapshot()))
	})
	label.LeftOut, label.Damaged = leftOut, disks.damaged
	if err == nil && missing != nil {
		err = fmt.Errorf("%s has a backup of all but shards %v. A restore from it loses those shards' jobs that are not archived\n%w", dir, leftOut, missing)
	}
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

func emptyShard() shardCopy {
	state := newShardCopy()
	state.Convert()
	return state
}

// aheadOf reports whether the shard has heard of a merge or a job that the directory lacks.
func (s shardCopy) aheadOf(d *directory.State) bool {
	unknown := func(j *kernel.Job) bool { return !d.Knows(j.Order().ID) }
	// The directory's log may end with a merge that was never committed, where the shard has another.
	unheard := func(merge roster.Merge) bool {
		return slices.ContainsFunc(merge, func(e ident.Enrollment) bool { return s.kernel.Owner(e) != s.kernel.Owner(merge[0]) })
	}
	count := s.kernel.MergeCount()
	return count > len(d.Merges()) || slices.ContainsFunc(d.Merges()[:count], unheard) || slices.ContainsFunc(s.kernel.Jobs(), unknown)
}

// doubtEnds tells the directory of the jobs that have ended only in entries which the disk does not know to be committed.
// Under another leader they may have run on, and given out keys of which this copy knows nothing.
func (s shardCopy) doubtEnds(disk setup.LedgerConfig, group ident.Shard, d *directory.State) error {
	if !slices.ContainsFunc(s.kernel.Jobs(), (*kernel.Job).Ended) {
		return nil
	}
	sure := newShardCopy()
	if _, err := replica.Salvage(disk.GroupsDir(), replica.GroupID(group), sure, true); err != nil {
		return err
	}
	sure.Convert()
	// A resumption's first snapshot has the old log's unconfirmed end, which holds only once the old ledgers are shut out.
	unproven := disk.Resumes != nil && !disk.HasResumed()
	for _, j := range s.kernel.Jobs() {
		if committed := sure.kernel.Job(j.Order().ID); j.Ended() && (unproven || committed == nil || !committed.Ended()) {
			d.DoubtEnd(j.Order().ID)
		}
	}
	return nil
}

// furthest returns the latest of a group's copies that suit, or else of the others, and the disk that has it.
func furthest[T any, S replica.Machine[T]](disks *salvage, group ident.Shard, empty func() S, suits func(S) bool) (best S, from setup.LedgerConfig, err error) {
	var most []uint64
	var failures []error
	for _, config := range disks.survivors {
		state := empty()
		found, err := replica.Salvage(config.GroupsDir(), replica.GroupID(group), state, false)
		rank := []uint64{0, found.Term, found.Index}
		if err != nil {
			if failures = append(failures, fmt.Errorf("ledger %d: %w", config.Node, err)); !neverHeld(config, group, err) {
				found.Damage = err.Error()
			}
		} else if suits(state) {
			rank[0] = 1
		}
		if err == nil && slices.Compare(rank, most) > 0 {
			best, from, most, disks.tails[group] = state, config, rank, found.Tail
		}
		if found.Damage != "" {
			held, err := replica.Groups(config.GroupsDir())
			disks.damaged = append(disks.damaged, Damage{group, config.Node, found.Damage, err == nil && !slices.Contains(held, replica.GroupID(group))})
		}
	}
	if most == nil {
		err = fmt.Errorf("none of these disks has %s: add the config of a ledger that held it\n%w", layout.GroupName(group), errors.Join(failures...))
	}
	return best, from, err
}

// neverHeld tells a disk that has no business with a group from one that has lost its folder.
func neverHeld(config setup.LedgerConfig, group ident.Shard, err error) bool {
	isThis := func(node layout.Node) bool { return node.ID == config.Node }
	return errors.Is(err, fs.ErrNotExist) && !slices.ContainsFunc(config.LatestLayout().Members(group), isThis)
}
