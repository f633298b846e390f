package backup

import (
	"errors"
	"fmt"
	"slices"

	"capline/internal/kernel"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/replica"
	"capline/internal/ledger/setup"
	"capline/internal/migrate"
	"capline/internal/policy"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

// Salvage makes a backup in dir from the disks of stopped ledgers, for a cluster that can no longer form a quorum.
// It takes each group from the disk that has got furthest. That may lack the last results that were acknowledged.
func Salvage(dir string, survivors []setup.LedgerConfig) (Label, error) {
	for _, config := range survivors {
		if config.Incarnation != survivors[0].Incarnation {
			return Label{}, errors.New("the configs are not all of one cluster, or a restore has come between them")
		}
		if err := config.CheckData(); err != nil {
			return Label{}, err
		}
	}
	found, err := furthest(survivors, layout.Directory, directory.New, func(s *directory.State) []uint64 { return []uint64{s.Version()} })
	if err != nil {
		return Label{}, err
	}
	return write(dir, survivors[0].Vault(), found.Layout().ReadyShards(), func(f folder, group ident.Shard) error {
		if group == layout.Directory {
			return f.save(group, found.Snapshot())
		}
		state, err := furthest(survivors, group, newShardCopy, shardCopy.progress)
		if err != nil {
			return err
		}
		return f.save(group, state.Snapshot())
	})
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

// progress only ever rises along a shard's log, when compared in order: jobs come and go only with the version.
func (s shardCopy) progress() []uint64 {
	s.Convert()
	var work uint64
	for _, j := range s.kernel.Jobs() {
		work += directory.Work(new(policy.Status(j)))
	}
	return []uint64{s.kernel.Version(), work}
}

func furthest[T any, S replica.Machine[T]](survivors []setup.LedgerConfig, group ident.Shard, empty func() S, progress func(S) []uint64) (best S, err error) {
	var most []uint64
	var failures []error
	for _, config := range survivors {
		state := empty()
		if err := replica.Salvage(config.GroupsDir(), replica.GroupID(group), state); err != nil {
			failures = append(failures, fmt.Errorf("ledger %d: %w", config.Node, err))
		} else if got := progress(state); slices.Compare(got, most) > 0 {
			best, most = state, got
		}
	}
	if most == nil {
		return best, fmt.Errorf("none of these disks has %s: add the config of a ledger that held it\n%w", layout.GroupName(group), errors.Join(failures...))
	}
	return best, nil
}
