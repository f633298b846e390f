package backup

import (
	"context"
	"slices"

	"capline/internal/ledger/mesh"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

// A stock is what all of a backup's surveys have shown, since a stall or an election can spoil any one of them.
type stock struct {
	layout.Health
	// led has the groups that had a quorum in any.
	led map[ident.Shard]bool
}

// takeStock waits until it is plain where each part of the backup is to come from, or that it will not be.
func takeStock(ctx context.Context, ledgers *mesh.Mesh) stock {
	s := stock{led: map[ident.Shard]bool{}}
	for s.Health = range ledgers.Watch(ctx, quorumTimeout) {
		settled := true
		for _, group := range s.groups() {
			s.led[group] = s.led[group] || s.HasQuorum(group)
			gravest, _ := s.Halted(group)
			settled = settled && (s.led[group] || gravest.Halt == layout.RolledBack)
		}
		if settled && len(s.unheard()) == 0 && len(s.silent()) <= copiesToSpare {
			break
		}
	}
	return s
}

func (s stock) groups() []ident.Shard { return append(s.Layout.ReadyShards(), layout.Directory) }

func (s stock) isLeaderless(group ident.Shard) bool {
	led, surveyed := s.led[group]
	return surveyed && !led
}

func (s stock) isStranded(group ident.Shard) bool {
	return s.isLeaderless(group) && len(s.haltedAt(group)) > 0
}

// haltedAt lists the ledgers whose replicas of a group have halted for a rollback, and have data.
func (s stock) haltedAt(group ident.Shard) (nodes []layout.Node) {
	for _, node := range s.Nodes {
		if r, _ := s.Replica(node.ID, group); r.Halt == layout.RolledBack && r.Applied > 0 {
			nodes = append(nodes, node.Node)
		}
	}
	return nodes
}

func (s stock) silent() (ids []layout.NodeID) {
	for _, node := range s.Nodes {
		if node.Error != "" {
			ids = append(ids, node.ID)
		}
	}
	return ids
}

// unheard lists the silent members of stranded groups. The disks may be of any age, so no majority speaks for them.
func (s stock) unheard() []layout.NodeID {
	return slices.DeleteFunc(s.silent(), func(id layout.NodeID) bool {
		return !slices.ContainsFunc(s.Layout.Groups, func(g layout.Group) bool { return s.isStranded(g.ID) && s.Needs(g, id) })
	})
}
