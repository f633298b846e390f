package core

import (
	"math"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"capline/internal/ledger/replica/internal/wire"
)

// standIn is a Raft ID beyond any NodeID. Messages to it are dropped.
const standIn = 1 << 32

// peer is what a replica knows of another. A new boot of the peer voids it all.
type peer struct {
	boot            uint64
	heardAt         ticks
	membershipIndex uint64
	fit             bool
	wire.Standing
	// steadySince is when it last became fit, or ended a silence.
	steadySince ticks
	// buriedUntil keeps a dead leader's last messages, which may arrive after the
	// news of its death, from passing for signs of life.
	buriedUntil ticks
	// foreign is set if the peer belongs to another creation of the group.
	foreign bool
	// report is the latest that the peer made after this replica's boot.
	report     *wire.Report
	reportedAt ticks
	// acked is the latest of its acknowledgements, and the term in which it gave it.
	acked wire.Position
	debt  debt
	gain  gain
	// bulkArrivedAt is when it last answered a padded report.
	bulkArrivedAt ticks
	// round is the latest round of the peer's questions that has arrived.
	round uint64
	// barrier is the entry that will admit the peer, once committed.
	barrier          wire.Position
	barrierCommitted bool
	spare            spare
}

func (r *Replica[T]) peer(node wire.NodeID) *peer {
	p := r.peers[node]
	if p == nil {
		p = &peer{heardAt: math.MinInt32}
		r.peers[node] = p
	}
	return p
}

// recentReport returns a peer's latest report while that counts, or nil. This replica has none of its own.
func (r *Replica[T]) recentReport(node wire.NodeID) *wire.Report {
	if p := r.peer(node); node != r.config.Node && r.now-p.reportedAt < reportLasts {
		return p.report
	}
	return nil
}

// Receive handles a message from a peer.
func (r *Replica[T]) Receive(m *wire.Message) {
	r.Do(func() {
		switch {
		case !r.notePeer(m):
		case m.Report != nil:
			r.receiveReport(m)
		case m.Raft.GetType() != pb.MsgSnap:
			r.receiveRaft(m)
		}
	})
}

// notePeer records what m's envelope says, and reports whether to read on.
func (r *Replica[T]) notePeer(m *wire.Message) bool {
	if m.From == r.config.Node || r.estranged {
		return false
	}
	p := r.peer(m.From)
	if p.boot != m.FromBoot {
		*p = peer{boot: m.FromBoot, heardAt: math.MinInt32}
		r.forgetProgress(m.From)
	}
	if p.foreign = m.Lineage != 0 && r.known.Lineage != 0 && m.Lineage != r.known.Lineage; p.foreign {
		return false
	}
	// A node that thaws may answer before it has noticed that it was frozen.
	if m.Fit && !p.fit || r.now-p.heardAt > answersWithin {
		p.steadySince = r.now
	}
	p.fit, p.Standing, p.membershipIndex = m.Fit, m.Standing, m.MembershipIndex
	return true
}

// forgetProgress makes a leader forget what a restarted node had acknowledged.
// Raft lets that figure only grow, so the node is removed and added again, in this
// leader's memory alone. A stand-in that never acknowledges holds its seat
// meanwhile, so that no smaller quorum can commit anything.
func (r *Replica[T]) forgetProgress(node wire.NodeID) {
	if !r.leads() || !r.active.Has(node) {
		return
	}
	change := func(kind pb.ConfChangeType, id uint64) {
		r.raft.ApplyConfChange(&pb.ConfChange{Type: &kind, NodeId: &id})
	}
	seat := pb.ConfChangeAddLearnerNode
	if r.active.IsVoter(node) {
		seat = pb.ConfChangeAddNode
	}
	change(seat, standIn)
	change(pb.ConfChangeRemoveNode, uint64(node))
	change(seat, uint64(node))
	change(pb.ConfChangeRemoveNode, standIn)
}

// Accepts reports whether a Raft message would reach Raft. A driver asks before
// it stores a snapshot that comes with one.
func (r *Replica[T]) Accepts(m *wire.Message) bool {
	return r.raft != nil && !r.stopped.Load() && m.ToBoot == r.boot && m.Lineage == r.known.Lineage && !r.fromFormerMember(m)
}

// fromFormerMember reports whether m asks for support for a node that has been
// removed. Recovery does not consult such a node, so nobody may follow it.
func (r *Replica[T]) fromFormerMember(m *wire.Message) bool {
	return !raft.IsResponseMsg(m.Raft.GetType()) && m.MembershipIndex <= r.known.Index && !r.known.IsVoter(m.From)
}

func (r *Replica[T]) receiveRaft(m *wire.Message) {
	if !r.Accepts(m) {
		if m.ToBoot != r.boot || r.fromFormerMember(m) {
			r.sendReport(m.From, !r.recovery.cleared)
		}
		return
	}
	r.peer(m.From).heardAt = r.now
	switch message := m.Raft; message.GetType() {
	case pb.MsgVote, pb.MsgPreVote:
		if r.mayVoteFor(message) {
			r.considerCandidate(message)
		}
	case pb.MsgPreVoteResp:
		if message.GetReject() || !r.yielding() {
			r.step(message)
		}
	case pb.MsgTimeoutNow:
		if r.mayCampaign() {
			r.step(message)
		}
	case pb.MsgApp, pb.MsgHeartbeat, pb.MsgSnap:
		if r.now < r.peer(m.From).buriedUntil {
			return
		}
		if r.rulesOutLeader(m) {
			r.estrange()
			return
		}
		if message.GetTerm() >= r.hard.Term {
			if !r.agreesWithLeader(m) {
				return
			}
			r.heardLeader(m.From)
		}
		r.step(message)
	case pb.MsgHeartbeatResp:
		r.writes.acknowledged = false
		r.reads.screen(message)
		r.step(message)
	default:
		// A resumed leader may still get acknowledgements of the entries that it has forgotten.
		if r.writes.acknowledged = isAcknowledgement(message); !r.writes.acknowledged || r.shares(namedEntry(message), m.Digest) {
			r.step(message)
		}
	}
}

func (r *Replica[T]) envelope(toBoot uint64) *wire.Message {
	return &wire.Message{
		Group: r.config.Group, From: r.config.Node, FromBoot: r.boot, ToBoot: toBoot,
		Lineage: r.known.Lineage, MembershipIndex: r.known.Index, Standing: r.standing(),
		Fit: r.recovery.cleared && !r.retiring && r.storeWorks(unwritableUnfit) &&
			r.applied >= r.snapshots.current.Index && r.log.WeightAfter(r.applied) < 2*nearBytes,
	}
}

func (r *Replica[T]) sendRaft(message *pb.Message, toBoot uint64) {
	if message.GetTo() == standIn {
		return
	}
	if !raft.IsResponseMsg(message.GetType()) && !r.known.IsVoter(r.config.Node) {
		return // peers have told of this replica's removal before its log has
	}
	if to := r.member(wire.NodeID(message.GetTo())); to.Node != 0 {
		m := r.envelope(toBoot)
		if m.Raft = message; r.addDigest(m) {
			r.driver.Send(to, m)
		}
	}
}

// member finds a node's address, or returns the zero Member.
func (r *Replica[T]) member(node wire.NodeID) wire.Member {
	lists := [][]wire.Member{r.known.Voters, r.known.Learners, r.active.Voters, r.active.Learners, r.recovery.mentioned, r.config.Seeds, r.leavers()}
	for _, list := range lists {
		for _, m := range list {
			if m.Node == node {
				return m
			}
		}
	}
	return wire.Member{}
}

// remember keeps the addresses of nodes that may need an answer although they
// are not members, or are not known to be.
func (r *Replica[T]) remember(members []wire.Member) {
	for _, m := range members {
		if !wire.Contains(r.recovery.mentioned, m.Node) {
			r.recovery.mentioned = append(r.recovery.mentioned, m)
		}
	}
}

func (r *Replica[T]) heardLately(node wire.NodeID) bool {
	return node == r.config.Node || r.now-r.peer(node).heardAt < campaignAfter
}
