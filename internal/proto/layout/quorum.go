package layout

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"capline/internal/proto/ident"
)

// A layout is only a goal. Who votes in a group is in that group's own log, and changes only while it has a leader.
// This file has what follows from the difference.

// Revive says how a group that has lost most of its ledgers gets a leader again.
const Revive = "start the missing ledgers at their old addresses, with their configs, and with empty data folders if their disks are lost. " +
	"If those addresses are gone for good, give each a new one with `capline cluster replace`"

// lead returns the replica of a group's leader, if it has one that has its quorum.
func (h Health) lead(group ident.Shard) (Replica, bool) {
	r, led := h.Replica(h.Leader(group), group)
	return r, led && r.Waiting == ""
}

// Counts reports whether a group takes a node for a member. Only a leader is sure of that; with none, any replica's word counts.
func (h Health) Counts(group ident.Shard, node NodeID) (counts, sure bool) {
	has := func(r Replica) bool { return slices.Contains(r.Voters, node) || slices.Contains(r.Learners, node) }
	if r, led := h.lead(group); led {
		return has(r), true
	}
	return slices.ContainsFunc(h.Nodes, func(n NodeHealth) bool {
		r, _ := h.Replica(n.ID, group)
		return has(r)
	}), false
}

// missing lists the members of a group that do not answer.
func (h Health) missing(group ident.Shard) (nodes []Node) {
	for _, node := range h.Nodes {
		if node.Error == "" {
			continue
		}
		if counts, _ := h.Counts(group, node.ID); counts {
			nodes = append(nodes, node.Node)
		}
	}
	return nodes
}

// HasQuorum reports whether a group can commit, and so change its members. A leader takes a moment to notice that it has lost its quorum.
func (h Health) HasQuorum(group ident.Shard) bool {
	r, led := h.lead(group)
	silent := slices.DeleteFunc(h.missing(group), func(n Node) bool { return !slices.Contains(r.Voters, n.ID) })
	return led && 2*len(silent) < len(r.Voters)
}

// Needs reports whether a group that has been made has a node as a member, or should.
func (h Health) Needs(group Group, node NodeID) bool {
	counts, _ := h.Counts(group.ID, node)
	return !group.Creating && (counts || slices.Contains(group.Members, node))
}

// Stuck lists the groups that could not give a node's place to another.
func (h Health) Stuck(node NodeID) (stuck []ident.Shard) {
	for _, group := range h.Layout.Groups {
		if h.Needs(group, node) && !h.HasQuorum(group.ID) {
			stuck = append(stuck, group.ID)
		}
	}
	return stuck
}

// CheckLeave reports those groups, and what to do instead.
func (h Health) CheckLeave(node NodeID) error {
	var missing []string
	stuck := h.Stuck(node)
	for _, group := range stuck {
		for _, n := range h.missing(group) {
			missing = append(missing, fmt.Sprintf("ledger %d at %s", n.ID, n.Addr))
		}
	}
	if len(stuck) == 0 {
		return nil
	}
	why := "there is no quorum for " + groupNames(stuck)
	slices.Sort(missing)
	if len(missing) > 0 {
		why += ", without " + strings.Join(slices.Compact(missing), " and ")
	}
	return errors.New(why + ". First " + Revive)
}
