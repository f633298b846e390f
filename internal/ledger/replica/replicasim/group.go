package replicasim

import (
	"errors"
	"fmt"
	"math/rand/v2"

	"capline/internal/ledger/replica"
	"capline/internal/ledger/replica/internal/core"
	"capline/internal/ledger/replica/internal/store"
)

// ErrDown is returned for a call on a node that is down or paused.
var ErrDown = errors.New("the node is down")

// Group is a replicated group. Every node runs a replica of it, member or not.
type Group[T any] struct {
	sim        *Sim
	id         replica.GroupID
	newMachine func(replica.NodeID) replica.Machine[T]
	replicas   map[replica.NodeID]*instance[T]
	// history holds, for each command that any replica has applied, a hash of all
	// the commands up to it.
	history []uint64
	// committed is the highest index that any replica has known to be committed.
	committed uint64
	// doubts has the cause of every doubt that the marks have had.
	doubts replica.Cause
	// voters is how many the group began with.
	voters int
	// sent is the highest index that any leader has sent.
	sent uint64
	// forgotten is, for a resumed node, an index beyond all that it may have acknowledged before.
	forgotten  map[replica.NodeID]uint64
	everMember map[replica.NodeID]bool
}

// simulated is a Group of any outcome type.
type simulated interface {
	Status(replica.NodeID) replica.Status
	groupID() replica.GroupID
	open(*node)
	close(replica.NodeID)
	tick(replica.NodeID)
	peerClosed(at, peer replica.NodeID)
	disagreement() string
	reshuffle()
	size() int
	lastCommitted() uint64
	recovered(replica.NodeID) bool
	capture(replica.NodeID, *memory) (resume func(), ok bool)
}

// Member returns a node's made-up address.
func Member(id replica.NodeID) replica.Member {
	return replica.Member{Node: id, Addr: fmt.Sprint("node", id)}
}

// AddGroup creates a group on members. newMachine is called at each boot of each node.
func AddGroup[T any](s *Sim, id replica.GroupID, members []replica.NodeID, newMachine func(replica.NodeID) replica.Machine[T]) *Group[T] {
	g := &Group[T]{sim: s, id: id, newMachine: newMachine, replicas: map[replica.NodeID]*instance[T]{}}
	g.forgotten = map[replica.NodeID]uint64{}
	g.voters, g.everMember = len(members), map[replica.NodeID]bool{}
	var first []replica.Member
	for _, member := range members {
		first = append(first, Member(member))
		g.everMember[member] = true
	}
	for _, member := range members {
		if err := store.Create(s.node(member).disk.folder(id), first, nil); err != nil {
			s.Failf("create group %d on node %d: %v", id, member, err)
		}
	}
	s.groups = append(s.groups, g)
	for _, n := range s.nodes {
		g.open(n)
	}
	return g
}

func (g *Group[T]) groupID() replica.GroupID { return g.id }

func (g *Group[T]) lastCommitted() uint64 {
	for _, n := range g.sim.nodes {
		g.noteCommit(n.id)
	}
	return g.committed
}

func (g *Group[T]) noteCommit(id replica.NodeID) {
	if in := g.replicas[id]; in != nil {
		g.committed = max(g.committed, in.replica.Status().CommitIndex)
	}
}

func (g *Group[T]) open(n *node) {
	s := g.sim
	if n.process == nil {
		return
	}
	var seeds []replica.Member
	for _, seed := range s.nodes {
		seeds = append(seeds, Member(seed.id))
	}
	in := &instance[T]{group: g, node: n, machine: &checked[T]{Machine: g.newMachine(n.id), group: g, node: n.id}}
	limits := limits
	if s.options.Bug == HastyCollection {
		limits.Settle = 0
	}
	var err error
	in.replica, err = core.New(core.Config{
		Group: g.id, Node: n.id, Seeds: seeds, FS: n.disk.folder(g.id), Marks: s.newMarkLine(n, g.id), Rand: rand.New(rand.NewPCG(s.Rand.Uint64(), 0)),
		Log: logOf(g.id), Store: storeLine{s.store, s, n}, Context: never, Now: s.unixTime,
		Logger: s.options.Logger.With("node", n.id, "group", g.id), Limits: limits, SnapshotTurn: n.process.snapshotTurn,
	}, in.machine, in)
	if err != nil {
		s.stopOnError(n, err)
		return
	}
	g.replicas[n.id] = in
}

func (g *Group[T]) close(id replica.NodeID) {
	g.noteCommit(id)
	delete(g.replicas, id)
}

func (g *Group[T]) tick(id replica.NodeID) { g.replicas[id].replica.Tick(g.sim.node(id).process.ticks) }

func (g *Group[T]) peerClosed(at, peer replica.NodeID) { g.replicas[at].replica.PeerClosed(peer) }

// Propose is replica.Group.Propose on a node. If the node stops first, done is
// never called.
func (g *Group[T]) Propose(on replica.NodeID, command []byte, done func(replica.Applied[T], error)) {
	err := ErrDown
	if g.sim.Up(on) {
		p := g.sim.node(on).process
		err = g.replicas[on].replica.Propose(command, func(a replica.Applied[T], err error) {
			if p == g.sim.node(on).process { // a resumed machine's callers are long gone
				done(a, err)
			}
		})
	}
	if err != nil {
		done(replica.Applied[T]{}, err)
	}
}

// Read is replica.Group.Read on a node.
func (g *Group[T]) Read(on replica.NodeID, done func(error)) {
	err := ErrDown
	if g.sim.Up(on) {
		p := g.sim.node(on).process
		err = g.replicas[on].replica.Read(func(err error) {
			if p == g.sim.node(on).process {
				done(err)
			}
		})
	}
	if err != nil {
		done(err)
	}
}

// Leader returns the running node that leads in the highest term, or zero.
func (g *Group[T]) Leader() (leader replica.NodeID) {
	var term uint64
	for _, n := range g.sim.nodes {
		if g.sim.Up(n.id) && g.IsLeader(n.id) && g.Status(n.id).Term > term {
			leader, term = n.id, g.Status(n.id).Term
		}
	}
	return leader
}

// IsLeader reports whether a node believes that it leads.
func (g *Group[T]) IsLeader(id replica.NodeID) bool {
	return g.replicas[id] != nil && g.replicas[id].leader == id
}

// Machine returns a node's machine, or nil if it is down.
func (g *Group[T]) Machine(id replica.NodeID) replica.Machine[T] {
	if g.replicas[id] == nil {
		return nil
	}
	return g.replicas[id].machine.Machine
}

// Status describes a node's replica.
func (g *Group[T]) Status(id replica.NodeID) replica.Status {
	if g.replicas[id] == nil {
		return replica.Status{Group: g.id, Node: id, Role: replica.Stopped}
	}
	return g.replicas[id].replica.Status()
}

// AddMember takes a step towards making a node a voter, and reports whether it is one.
func (g *Group[T]) AddMember(id replica.NodeID) bool {
	g.everMember[id] = true
	return g.onLeader(func(r *core.Replica[T]) (bool, error) { return r.AddMember(Member(id)) })
}

// RemoveMember takes a step towards removing a node, and reports whether it is gone.
func (g *Group[T]) RemoveMember(id replica.NodeID) bool {
	return g.onLeader(func(r *core.Replica[T]) (bool, error) { return r.RemoveMember(id) })
}

// TransferLeadership takes a step towards making a node lead, and reports whether it does.
func (g *Group[T]) TransferLeadership(id replica.NodeID) bool {
	return g.onLeader(func(r *core.Replica[T]) (bool, error) { return r.TransferLeadership(id) })
}

// Prove takes a step towards settling a doubt, and reports whether it is settled.
func (g *Group[T]) Prove(doubt replica.Doubt) bool {
	return g.onLeader(func(r *core.Replica[T]) (bool, error) { return r.Prove(doubt) })
}

func (g *Group[T]) onLeader(step func(*core.Replica[T]) (bool, error)) bool {
	leader := g.Leader()
	if leader == 0 {
		return false
	}
	done, err := step(g.replicas[leader].replica)
	return done && err == nil
}

// disagreement says what keeps the group from being led, cleared and up to date.
func (g *Group[T]) disagreement() string {
	leader := g.Leader()
	if leader == 0 {
		return fmt.Sprintf("group %d has no leader", g.id)
	}
	for _, m := range g.Status(leader).Members {
		if !g.Status(m.Node).Cleared {
			return fmt.Sprintf("node %d is not cleared in group %d", m.Node, g.id)
		}
		if count := g.replicas[m.Node].machine.progress.Count; count != uint64(len(g.history)) {
			return fmt.Sprintf("node %d has %d of group %d's %d applied commands", m.Node, count, g.id, len(g.history))
		}
	}
	if status := g.Status(leader); status.AppliedIndex < status.LastIndex {
		return fmt.Sprintf("group %d has entries that are not applied", g.id)
	}
	return ""
}
