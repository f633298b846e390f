package core

import (
	"errors"
	"fmt"
	"io"

	"capline/internal/ledger/replica/internal/wire"
)

// MaxCommand is the size of the largest command, in bytes.
const MaxCommand = 8 << 20

// Machine is the deterministic state machine that a group replicates. Its
// methods are never called concurrently.
type Machine[T any] interface {
	// Apply executes a committed command, which it may neither keep nor change.
	// wanted is true if a caller on this replica awaits the outcome; the state
	// that results must not depend on it.
	Apply(command []byte, wanted bool) T
	// Snapshot captures the state quickly. The function that it returns is called
	// at most once, concurrently with later calls to Apply and Restore.
	Snapshot() func(io.Writer) error
	// Restore replaces the whole state with what a snapshot wrote.
	Restore(io.Reader) error
}

// Applied is the outcome of applying a committed entry. A valid one has no other
// source, so code that takes an Applied cannot run ahead of durability.
type Applied[T any] struct {
	outcome T
	index   uint64
}

// Valid reports whether a came from a committed entry. The zero value did not.
func (a Applied[T]) Valid() bool { return a.index != 0 }

// Index returns the entry's index in the log.
func (a Applied[T]) Index() uint64 { return a.index }

// Outcome returns what Machine.Apply returned, or the zero T if a is not valid.
func (a Applied[T]) Outcome() T { return a.outcome }

// NotLeaderError says that a command was not applied and never will be, because
// this replica does not lead.
type NotLeaderError struct {
	// Leader is the node to try next. Its Node is zero if none is known.
	Leader wire.Member
}

func (e *NotLeaderError) Error() string {
	if e.Leader.Node == 0 {
		return "this replica does not lead and knows no leader: try again shortly"
	}
	return fmt.Sprintf("this replica does not lead: try node %d at %s", e.Leader.Node, e.Leader.Addr)
}

// Errors of a proposal. Only after ErrOutcomeUnknown may the command take effect.
var (
	ErrOverloaded     = errors.New("too many commands are waiting to commit: try again shortly")
	ErrOutcomeUnknown = errors.New("leadership was lost, and the command may or may not take effect: ask the new leader")
	ErrCommandSize    = fmt.Errorf("a command must hold 1 to %d bytes", MaxCommand)
)

// Role is what a replica does in its group at present.
type Role string

// The roles, in the order in which a replica passes through them after a boot.
const (
	Recovering Role = "recovering"  // distrusts its disk, and answers only probes
	CatchingUp Role = "catching up" // takes entries, but may still lack some that it once held
	Learner    Role = "learner"
	Follower   Role = "follower"
	Candidate  Role = "candidate"
	Leader     Role = "leader"
	Outside    Role = "not a member" // not added yet, or removed
	Stopped    Role = "stopped"
)

// Halt is why the mark keeps a replica from leading. It is empty if it does not.
type Halt string

// The halts.
const (
	StoreDown   Halt = "store down"
	MarkLost    Halt = "mark lost"
	WitnessDown Halt = "witness down"
	// WitnessOutdated means that the group has gone on to a later setting of the witness than this node has.
	WitnessOutdated Halt = "witness outdated"
	// LaterMark means that the mark is of a later release, or under a later secret, than this node has.
	LaterMark Halt = "later mark"
	// BehindMark means that a majority falls short of the mark, and RolledBack that every voter does, and the store too.
	BehindMark Halt = "behind the mark"
	RolledBack Halt = "rolled back"
)

// Status describes one replica.
type Status struct {
	Group wire.GroupID
	Node  wire.NodeID
	Role  Role
	// Cleared is true once the replica holds all that it may have promised before
	// this boot. Restart the next node only when it is.
	Cleared bool
	// HoldsMark is true if the log has all that the mark covered when it was last read or written, which was up to MarkIndex.
	HoldsMark bool
	MarkIndex uint64
	// Witness is the number of the setting that the marks carry. Witnessed is true if that is this node's, and names a store.
	Witness   uint32
	Witnessed bool
	// Doubt is zero unless the group's history is unproven.
	Doubt wire.Doubt
	// Chain is zero except on a leader.
	Chain ChainStatus
	// Waiting says in words what keeps the replica from serving, if anything.
	Waiting string
	Halt    Halt
	Leader  wire.NodeID
	Term    uint64

	// LastTerm is that of the entry at LastIndex.
	LastTerm                                            uint64
	LastIndex, CommitIndex, AppliedIndex, SnapshotIndex uint64
	// LogBytes and SnapshotBytes are sizes on disk.
	LogBytes, SnapshotBytes int64

	// Lost is true from a start on an empty or damaged disk until the replica has caught up.
	Lost bool
	// Estranged is true once the replica has proof that its group has committed two histories. It then takes no part.
	Estranged bool
	// Members are those of the entry at MembersIndex.
	MembersIndex uint64
	Members      []MemberStatus
}

// MemberStatus describes a member as one replica sees it.
type MemberStatus struct {
	wire.Member
	Learner bool
	// Match is the last index known to be on the member's disk, and Active says
	// that it is cleared and was heard from lately. Only a leader sets them.
	Match  uint64
	Active bool
	// Lags says that a voter has lacked a committed entry for some seconds. Only a leader sets it.
	Lags bool
	// Handicap is what the member last said of itself.
	Handicap wire.Handicap
}
