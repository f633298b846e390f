package core

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"capline/internal/ledger/replica/internal/store"
	"capline/internal/ledger/replica/internal/wire"
)

// A machine that is resumed from a snapshot has forgotten things without a boot. As a follower it lacks entries that
// it acknowledged, and as a leader it writes other entries in the places of those that it sent. Raft expects neither,
// so appends, heartbeats and acknowledgements carry a digest, and are checked here first.

// addDigest completes a message, and reports whether it is still worth sending.
func (r *Replica[T]) addDigest(m *wire.Message) bool {
	switch message := m.Raft; message.GetType() {
	case pb.MsgApp:
		m.Digest = r.log.Digest(message.GetIndex())
		return r.log.Has(namedEntry(message))
	case pb.MsgHeartbeat:
		if term, held := r.log.Term(message.GetCommit()); held {
			message.LogTerm, m.Digest = &term, r.log.Digest(message.GetCommit())
		} else {
			message.Commit = nil
		}
	case pb.MsgAppResp:
		if term, held := r.log.Term(message.GetIndex()); held && !message.GetReject() {
			message.LogTerm, m.Digest = &term, r.log.Digest(message.GetIndex())
		}
	}
	return true
}

// shares reports whether this log has the very entry that a peer names, or is committed past it.
func (r *Replica[T]) shares(at wire.Position, digest wire.Digest) bool {
	return at.Index <= r.hard.Commit || r.log.Has(at) && !r.log.Digest(at.Index).Differs(digest)
}

// agreesWithLeader reports whether Raft may see a message from the leader. If not, it has begun the repair.
func (r *Replica[T]) agreesWithLeader(m *wire.Message) bool {
	message := m.Raft
	if message.GetType() == pb.MsgHeartbeat {
		agrees := r.shares(wire.Position{Term: message.GetLogTerm(), Index: message.GetCommit()}, m.Digest)
		if !agrees {
			r.startOver("it lacks entries that it had acknowledged")
		}
		return agrees
	}
	fork, forked := r.findFork(m)
	switch {
	case !forked:
	case fork.Term < message.GetTerm() && fork.Index > r.hard.Commit:
		r.startOver("its log has entries that the leader's has in another form")
	default:
		// Either side may be the one that the mark records. An election finds out which.
		r.config.Logger.Warn("the leader has written two entries in one place", "leader", m.From, "index", fork.Index)
		r.enterTerm(message.GetTerm() + 1)
	}
	return !forked
}

// findFork returns a position that both this log and the leader's message have, with different entries.
func (r *Replica[T]) findFork(m *wire.Message) (at wire.Position, forked bool) {
	at, digest, entries := namedEntry(m.Raft), m.Digest, m.Raft.GetEntries()
	if m.Raft.GetType() == pb.MsgSnap {
		at, digest = r.snapshots.incoming.Position, r.snapshots.incoming.Digest
	}
	for r.log.Has(at) {
		if r.log.Digest(at.Index).Differs(digest) {
			return at, true
		}
		if len(entries) == 0 || !r.log.Has(position(entries[0])) {
			break
		}
		at, digest, entries = position(entries[0]), digest.Next(at.Term, entries[0]), entries[1:]
	}
	return at, false
}

// startOver drops the entries that are not known to be committed, and recovers as after a boot.
func (r *Replica[T]) startOver(because string) {
	r.config.Logger.Warn("replica starts over, as a machine has been resumed from a snapshot", "because", because)
	r.leaveRaft()
	keep := wire.Position{Index: r.hard.Commit}
	if r.holdsMark() {
		keep.Index = max(keep.Index, r.marks.seen.Index)
	} else if r.holds(r.marks.Witness.Point()) {
		keep.Index = max(keep.Index, r.marks.Witness.Index)
	}
	keep.Term, _ = r.log.Term(keep.Index)
	cut := store.Append{Hard: r.hard, Prev: keep}
	r.log.Append(cut)
	r.writes.queue = append(r.writes.queue, write{Append: cut})
}

// leaveRaft forgets all that a boot would.
func (r *Replica[T]) leaveRaft() {
	r.announceLeader(0)
	r.abandonProposals()
	r.refuseHeld()
	for i := range r.writes.queue {
		r.writes.queue[i].responses = nil
	}
	r.boot, r.raft, r.soft, r.peers = r.config.Rand.Uint64()|1, nil, raft.SoftState{}, map[wire.NodeID]*peer{}
	r.election, r.recovery = election{}, recovery{since: r.now, lost: r.recovery.lost, mentioned: r.recovery.mentioned}
	r.marks.votes, r.marks.fenced, r.marks.covered = nil, 0, 0
}

// enterTerm makes this replica a follower of nobody in a later term.
func (r *Replica[T]) enterTerm(term uint64) { r.tellRaft(term, 0) }

// tellRaft passes on a term and a commit index that no leader has sent. Only a heartbeat can carry them.
func (r *Replica[T]) tellRaft(term, commit uint64) {
	r.step(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: new(uint64(standIn)), Term: &term, Commit: &commit})
	_ = r.raft.ForgetLeader() // never fails
}
