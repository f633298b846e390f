package replica

import (
	"context"
	crand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"capline/internal/ledger/replica/internal/core"
	"capline/internal/ledger/replica/internal/store"
)

// Group is this node's replica of one group. Its methods are safe for concurrent use.
type Group[T any] struct {
	host   *Host
	id     GroupID
	folder store.FS
	// ctx ends when the replica stops, and with it the calls for its stored log.
	ctx    context.Context
	cancel context.CancelFunc

	// mu guards replica. No goroutine owns it: whoever has a proposal, a message or
	// a finished job steps it, which saves two handoffs on the path of each entry.
	mu      sync.Mutex
	replica *core.Replica[T]
	// foundWhole is closed and replaced, under mu, when the leader finds all of its log in the store.
	foundWhole chan struct{}

	lanes [core.Lanes]*lane
	// machineMu is held while a job of the machine's lane runs.
	machineMu sync.Mutex
	// receiving is held while a snapshot arrives.
	receiving sync.Mutex

	leadership atomic.Pointer[leadership]
	doubt      atomic.Pointer[Doubt]
	preferred  atomic.Uint32
	// writingSince is set while a job of the log's lane runs, unless that is a probe, which sets probingSince.
	writingSince, probingSince atomic.Pointer[time.Time]
}

type leadership struct {
	leader  Member
	changed chan struct{}
}

// Open starts this node's replica of a group, whether its folder is current, old,
// damaged or missing. It restores machine, which must be new, from the folder, and
// returns without waiting for peers. seeds are whom to ask if the folder names no
// members, or only ones that have left.
func Open[T any](host *Host, group GroupID, machine Machine[T], seeds []Member) (*Group[T], error) {
	if err := host.reserve(group, nil); err != nil {
		return nil, err
	}
	g := &Group[T]{host: host, id: group, foundWhole: make(chan struct{})}
	g.ctx, g.cancel = context.WithCancel(host.ctx)
	if err := g.load(machine, seeds); err != nil {
		g.cancel()
		host.release(group, nil)
		return nil, fmt.Errorf("open group %d in %s: %w", group, host.config.Dir, err)
	}
	for i := range g.lanes {
		g.lanes[i] = startLane(func(job core.Job) { g.run(core.Lane(i), job) })
	}
	host.release(group, g)
	g.locked(func() { g.replica.Tick(0) })
	return g, nil
}

func (g *Group[T]) load(machine Machine[T], seeds []Member) (err error) {
	config := g.host.config
	g.folder, err = store.MakeDir(groupPath(config.Dir, g.id))
	if err != nil {
		return err
	}
	if config.WrapFolder != nil {
		g.folder = config.WrapFolder(g.id, g.folder)
	}
	var seed [32]byte
	_, _ = crand.Read(seed[:]) // never fails
	g.leadership.Store(&leadership{changed: make(chan struct{})})
	g.doubt.Store(new(Doubt))
	g.replica, err = core.New(core.Config{
		Group: g.id, Node: config.Node, Seeds: slices.Clone(seeds), Leavers: config.Leavers, FS: g.folder, Marks: g.host.markCell(g.id), Rand: rand.New(rand.NewChaCha8(seed)),
		Log: config.Marks.log(g.id), Store: config.Marks.Store, Context: g.ctx, Parallel: parallelRequests, Now: func() int64 { return time.Now().Unix() },
		Logger: config.Logger.With("group", g.id), Limits: g.host.limits, SnapshotTurn: &g.host.snapshotTurn,
	}, machine, driver[T]{g})
	return err
}

// Propose appends a copy of command to the log, and calls done exactly once.
//
// An entry is committed once a quorum holds it the blob store has it, and any witness covers it.
// On success done runs right after the command's Apply and before the next, so it
// may read the machine. It should be quick, and may propose again.
// A refusal may call done before Propose returns.
// The errors are *NotLeaderError, ErrOverloaded, ErrCommandSize and ErrOutcomeUnknown.
func (g *Group[T]) Propose(command []byte, done func(Applied[T], error)) {
	if err := g.propose(command, done); err != nil {
		done(Applied[T]{}, err)
	}
}

func (g *Group[T]) propose(command []byte, done func(Applied[T], error)) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.replica.Propose(command, done)
}

// Read is Propose for a caller that changes nothing, and writes neither the log nor the blob store.
//
// On success done runs between applies, on a machine that has every entry that was committed anywhere, or proposed
// here, before the call. It may have later ones too. The errors are *NotLeaderError and ErrOverloaded.
func (g *Group[T]) Read(done func(error)) {
	var err error
	g.locked(func() { err = g.replica.Read(done) })
	if err != nil {
		done(err)
	}
}

// Inspect runs read between applies, and waits for it. The state may be out of
// date, even on the leader. It must not be called from Apply or from a done.
func (g *Group[T]) Inspect(read func()) {
	g.machineMu.Lock()
	defer g.machineMu.Unlock()
	read()
}

// Leader returns the leader as far as this replica knows, whose Node is zero if it
// knows none, and a channel that is closed when that changes.
func (g *Group[T]) Leader() (leader Member, changed <-chan struct{}) {
	now := g.leadership.Load()
	return now.leader, now.changed
}

// IsLeader reports whether this replica takes proposals.
func (g *Group[T]) IsLeader() bool { return g.leadership.Load().leader.Node == g.host.config.Node }

// Status describes this replica.
func (g *Group[T]) Status() (status Status) {
	g.locked(func() { status = g.replica.Status() })
	return status
}

// AwaitWholeChain is false if ctx ends while the store's copy of the log has a hole. A full store takes commits without their entries.
// A new leader may have inherited a hole, so this replica must lead and have looked.
func (g *Group[T]) AwaitWholeChain(ctx context.Context) bool {
	for {
		_, changed := g.Leader()
		var chain ChainStatus
		var found chan struct{}
		g.locked(func() { chain, found = g.replica.Status().Chain, g.foundWhole })
		if chain.Checked && chain.Hole == "" {
			return true
		}
		select {
		case <-ctx.Done():
			return false
		case <-changed:
		case <-found:
		}
	}
}

// PreferLeader names the node that should lead whenever it is fit to and keeps up, or none if
// node is zero. Call it on every replica.
func (g *Group[T]) PreferLeader(node NodeID) {
	g.preferred.Store(uint32(node))
	g.locked(func() { g.replica.PreferLeader(node) })
}

// SetSeeds replaces those that the group was opened with.
func (g *Group[T]) SetSeeds(seeds []Member) { g.locked(func() { g.replica.SetSeeds(seeds) }) }

// RequestSnapshot asks for a snapshot soon, as after the state has shrunk.
func (g *Group[T]) RequestSnapshot() { g.locked(g.replica.RequestSnapshot) }

// TransferLeadership, on the leader, returns once node leads. A preferred leader
// will take the lead back.
func (g *Group[T]) TransferLeadership(ctx context.Context, node NodeID) error {
	return g.pursue(ctx, func() (bool, error) { return g.replica.TransferLeadership(node) })
}

// AddMember, on the leader, adds a learner and returns once it has caught up and
// become a voter. The node must open the group. For a member, it changes the
// address. After an error it is safe to call again, on any leader.
func (g *Group[T]) AddMember(ctx context.Context, member Member) error {
	return g.pursue(ctx, func() (bool, error) { return g.replica.AddMember(member) })
}

// RemoveMember, on the leader, removes a voter or learner. Asked to remove itself,
// the leader hands over and returns a *NotLeaderError. Replace a dead node by
// removing it first: while it is a voter, a restarted replica may wait for it.
func (g *Group[T]) RemoveMember(ctx context.Context, node NodeID) error {
	return g.pursue(ctx, func() (bool, error) { return g.replica.RemoveMember(node) })
}

// pursue repeats step until it is done or fails.
func (g *Group[T]) pursue(ctx context.Context, step func() (done bool, err error)) error {
	for {
		_, changed := g.Leader()
		var done bool
		var err error
		g.locked(func() { done, err = step() })
		if done || err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-changed:
		case <-time.After(core.TickInterval):
		}
	}
}

func (g *Group[T]) locked(f func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	f()
}
