package backup

import (
	"capline/internal/ledger/directory"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

// A group is stranded if a rollback keeps all its replicas from leading. Their disks may then be the only copy of what
// they confirmed, as when the store has run on from an earlier state. So a backup takes the furthest as it stands.

// strandedAt returns the address of a stranded group's furthest replica, or "" for any other group.
func strandedAt(health layout.Health, group ident.Shard) (addr string) {
	if gravest, _ := health.Halted(group); gravest.Halt != layout.RolledBack {
		return ""
	}
	var furthest uint64
	for _, node := range health.Nodes {
		if r, _ := health.Replica(node.ID, group); r.Halt == layout.RolledBack && r.Applied > furthest {
			addr, furthest = node.Addr, r.Applied
		}
	}
	return addr
}

// recordRollback gives the saved directory the verdict, so that a restore assumes the worst of the history that it lacks.
func (f folder) recordRollback() error {
	state := directory.New()
	if err := f.load(layout.Directory, state.Restore); err != nil {
		return err
	}
	state.Do(directory.Command{Rollback: new(struct{})})
	return f.save(layout.Directory, state.Snapshot())
}
