package layout

import (
	"cmp"
	"fmt"
	"slices"

	"capline/internal/proto/ident"
)

// A group with no quorum cannot change its members. So a dead ledger's number moves to a new host, in a higher generation,
// and to its groups that is a member which has lost its disk. The directory may be among them, so a move is no
// change of the layout at first: the blob store decides it, ledgers pass it on, and the directory records it when it can.

// WithMoves returns the layout with each ledger at the latest generation that it or the nodes have.
func (l Layout) WithMoves(nodes ...Node) Layout {
	for _, moved := range nodes {
		if i := slices.IndexFunc(l.Nodes, func(n Node) bool { return n.ID == moved.ID && n.Generation < moved.Generation }); i >= 0 {
			moved.Leaving = l.Nodes[i].Leaving
			l.Nodes = slices.Clone(l.Nodes)
			l.Nodes[i] = moved
		}
	}
	return l
}

// Merge returns the later of two layouts, with the moves that either has.
func (l Layout) Merge(other Layout) Layout {
	if other.Version > l.Version {
		return other.WithMoves(l.Nodes...)
	}
	return l.WithMoves(other.Nodes...)
}

// Record returns the next layout, if some of the nodes have moved since this one.
func (l Layout) Record(nodes []Node) (_ Layout, moved bool) {
	next := l.WithMoves(nodes...)
	if slices.Equal(next.Nodes, l.Nodes) {
		return l, false
	}
	next = next.next()
	for i, node := range next.Nodes {
		if node != l.Nodes[i] {
			next.abandonShardsOf(node.ID)
		}
	}
	next.Version = l.Version
	// A move has happened, whatever its zone. If the groups cannot be separated now, the status says so.
	if separated := next.next(); separated.separate() == nil {
		return separated, true
	}
	return next.next(), true
}

// NeedsMove reports whether a ledger is dead, and its groups cannot give its place to another.
func (h Health) NeedsMove(id NodeID) bool { return h.isSilent(id) && len(h.Stuck(id)) > 0 }

func (h Health) isSilent(id NodeID) bool {
	return slices.ContainsFunc(h.Nodes, func(n NodeHealth) bool { return n.ID == id && n.Error != "" })
}

// PlanMove returns a ledger's next generation, at a place that ParsePlace reads.
func (h Health) PlanMove(id NodeID, place string) (Node, error) {
	zone, addr, err := ParsePlace(place)
	if err != nil {
		return Node{}, err
	}
	if other, taken := h.Layout.NodeAt(addr); taken {
		return Node{}, sameAddress(other)
	}
	node, _ := h.Layout.Node(id)
	node.Addr, node.Zone, node.Generation = addr, cmp.Or(zone, node.Zone), node.Generation+1
	return node, h.Layout.WithMoves(node).next().separate()
}

// CheckMove reports why a ledger's host must not be shut out: it runs, or it may have the only copy of something confirmed.
// A replica's look at its mark may be out of date, so marked may give the index at which each of the layout's groups has its mark.
func (h Health) CheckMove(id NodeID, marked []uint64) error {
	node, _ := h.Layout.Node(id)
	if !h.isSilent(id) {
		return fmt.Errorf("ledger %d answers at %s, so its number stays there", id, node.Addr)
	}
	var unheld []ident.Shard
	for i, group := range h.Layout.Groups {
		held := slices.ContainsFunc(h.Nodes, func(n NodeHealth) bool {
			r, _ := h.Replica(n.ID, group.ID)
			return r.HoldsMark && (i >= len(marked) || r.MarkIndex >= marked[i]) && slices.Contains(r.Voters, n.ID)
		})
		if h.Needs(group, id) && !held {
			unheld = append(unheld, group.ID)
		}
	}
	if len(unheld) > 0 {
		return fmt.Errorf("no ledger that answers is known to have all that was confirmed in %s, and ledger %d may be the only one that has. "+
			"Start the missing ledgers at their old addresses, with empty data folders if their disks are lost, or else restore the cluster", groupNames(unheld), id)
	}
	return nil
}
