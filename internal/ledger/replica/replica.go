// Package replica replicates state machines with Raft, and keeps every committed
// command even when a node comes back with an old, damaged or empty disk.
//
// A process has one [Host], which carries any number of groups. [Create] makes a
// group, once. [Open] starts this node's replica of it, on every boot.
//
// Each group keeps its log in the blob store too, under a mark that covers every
// committed entry and names the latest leader. Replicas that all fall short of it
// catch up from the store, and a leader mends what the store has lost. A [Witness]
// keeps the mark in a second store, for when the first goes back with the replicas.
// A group that goes on from a history which nothing proves has a [Doubt].
//
// A replica cannot tell that its disk is old, so it distrusts every boot. It
// stays silent until its peers, or the mark, have told it a term and a log position that cover
// whatever it may have promised before. model/recovery.pml states the rule.
//
// This package is only the goroutines and sockets. The logic is in internal/core
// and internal/store, which package replicasim runs under a seeded simulation.
package replica

import (
	"capline/internal/ledger/replica/internal/core"
	"capline/internal/ledger/replica/internal/store"
	"capline/internal/ledger/replica/internal/stored"
	"capline/internal/ledger/replica/internal/wire"
)

type (
	// NodeID names a ledger node. Zero means no node.
	NodeID = wire.NodeID
	// GroupID names a replicated group.
	GroupID = wire.GroupID
	// Member is a node that holds a replica, and where its peers reach it.
	Member = wire.Member
	// Machine is the deterministic state machine that a group replicates.
	Machine[T any] = core.Machine[T]
	// Applied is the outcome of applying a committed entry. Nothing outside this
	// package can construct a valid one.
	Applied[T any] = core.Applied[T]
	// NotLeaderError says that a command was not applied and never will be, and
	// where to send it.
	NotLeaderError = core.NotLeaderError
	// Status describes one replica.
	Status = core.Status
	// MemberStatus describes a member as one replica sees it.
	MemberStatus = core.MemberStatus
	// Role is what a replica does in its group at present.
	Role = core.Role
	// Halt is why the mark keeps a replica from leading.
	Halt = core.Halt
	// ChainStatus describes the store's copy of a log.
	ChainStatus = core.ChainStatus
	// Handicap is how strong a reason a node has not to lead.
	Handicap = wire.Handicap
	// A Doubt says that a group's history is unproven: it may be older than what was confirmed. The zero Doubt is none.
	Doubt = wire.Doubt
	// A Cause is the set of reasons for a Doubt.
	Cause = wire.Cause
	// FS is a replica's folder.
	FS = store.FS
	// File is an open file of an FS.
	File = store.File
)

// The roles of a replica.
const (
	Recovering = core.Recovering
	CatchingUp = core.CatchingUp
	Learner    = core.Learner
	Follower   = core.Follower
	Candidate  = core.Candidate
	Leader     = core.Leader
	Outside    = core.Outside
	Stopped    = core.Stopped
)

// The handicaps that a host may be told of.
const (
	Well      = wire.Well
	Strained  = wire.Strained
	Cramped   = wire.Cramped
	Ailing    = wire.Ailing
	Unreached = wire.Unreached
	Unfit     = wire.Unfit
)

// The halts.
const (
	StoreDown       = core.StoreDown
	MarkLost        = core.MarkLost
	WitnessDown     = core.WitnessDown
	WitnessOutdated = core.WitnessOutdated
	LaterMark       = core.LaterMark
	BehindMark      = core.BehindMark
	RolledBack      = core.RolledBack
)

// The causes of a doubt.
const (
	CaughtUp      = wire.CaughtUp
	MarkHealed    = wire.MarkHealed
	WitnessEmpty  = wire.WitnessEmpty
	WitnessForced = wire.WitnessForced
)

// MaxCommand is the size of the largest command, in bytes.
const MaxCommand = core.MaxCommand

// Errors of a proposal. Only after ErrOutcomeUnknown may the command take effect.
var (
	ErrOverloaded     = core.ErrOverloaded
	ErrOutcomeUnknown = core.ErrOutcomeUnknown
	ErrCommandSize    = core.ErrCommandSize
)

// ErrMarkLost tells that the store has answered, and has no usable mark.
var ErrMarkLost = stored.ErrLost
