// Package wire holds the values that replicas store and send, and their binary
// encoding.
package wire

import (
	"errors"
	"fmt"
	"slices"
)

// NodeID names a ledger node. Zero means no node.
type NodeID uint32

// GroupID names a replicated group.
type GroupID uint32

// Member is a node that holds a replica, and where its peers reach it.
type Member struct {
	Node NodeID
	Addr string
}

// Limits on a group's membership.
const (
	MaxMembers    = 16
	MaxAddrLength = 300
)

// Check reports whether m can be stored in a membership.
func (m Member) Check() error {
	if m.Node == 0 {
		return errors.New("node numbers start at 1")
	}
	if m.Addr == "" || len(m.Addr) > MaxAddrLength {
		return fmt.Errorf("node %d needs an address of 1 to %d bytes", m.Node, MaxAddrLength)
	}
	return nil
}

// Membership is a group's configuration. Values are never changed in place.
type Membership struct {
	// Lineage identifies the act that created the group, so that a disk from
	// before a restore cannot join the restored group.
	Lineage uint64
	// Position is that of the entry that made this membership. It is zero on an
	// empty disk.
	Position
	Voters   []Member
	Learners []Member
}

// All returns the voters, then the learners.
func (m Membership) All() []Member { return slices.Concat(m.Voters, m.Learners) }

// IsVoter reports whether node votes.
func (m Membership) IsVoter(node NodeID) bool { return Contains(m.Voters, node) }

// Has reports whether node is a voter or a learner.
func (m Membership) Has(node NodeID) bool { return m.IsVoter(node) || Contains(m.Learners, node) }

// Without returns a copy of m that lacks node.
func (m Membership) Without(node NodeID) Membership {
	is := func(member Member) bool { return member.Node == node }
	m.Voters = slices.DeleteFunc(slices.Clone(m.Voters), is)
	m.Learners = slices.DeleteFunc(slices.Clone(m.Learners), is)
	return m
}

// Contains reports whether node is among members.
func Contains(members []Member, node NodeID) bool {
	return slices.ContainsFunc(members, func(m Member) bool { return m.Node == node })
}

// Position is the term and index of a log entry. The position of a log is that
// of its last entry.
type Position struct{ Term, Index uint64 }

// Before reports whether a log at p is less up to date than one at q, by Raft's
// rule for elections.
func (p Position) Before(q Position) bool {
	return p.Term < q.Term || p.Term == q.Term && p.Index < q.Index
}
