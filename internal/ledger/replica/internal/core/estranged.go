package core

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"capline/internal/ledger/replica/internal/wire"
)

// If most replicas go back together with the store and run on, they commit a second history. One that was spared has the first.
// Neither may replace the other, since each has what was confirmed. So a replica that hears of a committed entry which its own
// rule out is estranged: it falls silent, and keeps its disk as it is.

const estrangedWords = "has confirmed other entries than the rest of its group, so some were rolled back together with the blob store, and ran on. " +
	"Keep this ledger's disk, back the cluster up, and restore it"

// rulesOut reports whether no log can have both an entry and all that this one has committed.
func (r *Replica[T]) rulesOut(at wire.Position, digest wire.Digest) bool {
	// Terms only rise along a log, which is all that can be said of an index beyond either end.
	nearest := max(min(at.Index, r.hard.Commit), r.log.First()-1)
	switch term, held := r.log.Term(nearest); {
	case !held || at.Term == 0:
		return false
	case at.Index < nearest:
		return at.Term > term
	case at.Index > nearest:
		return at.Term < term
	default:
		return at.Term != term || r.log.Digest(nearest).Differs(digest)
	}
}

// rulesOutLeader looks at the entry that a leader's message names, if that is committed. So the leader may be out of date.
func (r *Replica[T]) rulesOutLeader(m *wire.Message) bool {
	switch message := m.Raft; message.GetType() {
	case pb.MsgHeartbeat:
		return r.rulesOut(wire.Position{Term: message.GetLogTerm(), Index: message.GetCommit()}, m.Digest)
	case pb.MsgSnap:
		return r.rulesOut(r.snapshots.incoming.Position, r.snapshots.incoming.Digest)
	default:
		return message.GetIndex() <= message.GetCommit() && r.rulesOut(namedEntry(message), m.Digest)
	}
}

func (r *Replica[T]) estrange() {
	if !r.estranged {
		r.config.Logger.Error("replica " + estrangedWords)
		r.estranged = true
		r.leaveRaft()
	}
}
