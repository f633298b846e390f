package core

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"capline/internal/ledger/replica/internal/wire"
)

const (
	// busyFrom is how many entries in a tick make a leader pick spares.
	busyFrom = 3
	// gatherBytes is the size beyond which a larger batch saves nothing.
	gatherBytes = 512 << 10
	// probeBytes is the most that is worth sending at each heartbeat to a follower that may not want it.
	probeBytes = 4 << 10
)

// spare is the state of a follower that the quorum can do without at present. A
// busy leader sends it entries once a tick, which spares it most of its fsyncs and
// both sides most of their packets. To Raft this is only a slower network.
type spare struct {
	is       bool
	gathered *pb.Message
	bytes    int
}

// sendOrGather sends a message that need not wait for the disk.
func (r *Replica[T]) sendOrGather(m *pb.Message) {
	if m.GetTo() == standIn || r.isCommitNotice(m) {
		return
	}
	p := r.peer(wire.NodeID(m.GetTo()))
	s := &p.spare
	if m.GetType() != pb.MsgApp {
		r.sendRaft(m, p.boot)
		return
	}
	if r.isLargeProbe(m) {
		m.Entries = nil
	}
	if g := s.gathered; g != nil && g.GetTerm() == m.GetTerm() && g.GetIndex()+uint64(len(g.Entries)) == m.GetIndex() {
		g.Entries, g.Commit = append(g.Entries, m.Entries...), m.Commit
	} else {
		r.sendGathered(p)
		s.gathered, m.Entries = m, slices.Clip(m.Entries)
	}
	for _, e := range m.Entries {
		s.bytes += len(e.GetData())
	}
	if !s.is || len(m.Entries) == 0 || s.bytes >= gatherBytes {
		r.sendGathered(p)
	}
}

// isLargeProbe is true of an append that Raft repeats at each heartbeat, until it learns where a follower's log ends.
// On a slow link those would queue without end. An empty one finds that out as well, and the entries then go once.
func (r *Replica[T]) isLargeProbe(m *pb.Message) (is bool) {
	size := 0
	for _, e := range m.Entries {
		size += len(e.GetData())
	}
	if size > probeBytes {
		r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			is = is || id == m.GetTo() && progress.State == tracker.StateProbe
		})
	}
	return is
}

func (r *Replica[T]) sendGathered(p *peer) {
	if p.spare.gathered != nil {
		r.sendRaft(p.spare.gathered, p.boot)
		p.spare.gathered, p.spare.bytes = nil, 0
	}
}

// isCommitNotice reports whether m does nothing but pass on a new commit index.
// The next entry or heartbeat carries that too, so dropping m halves the messages.
// A change of membership is announced at once, as elections depend on it.
func (r *Replica[T]) isCommitNotice(m *pb.Message) bool {
	return r.writes.acknowledged && m.GetType() == pb.MsgApp && len(m.GetEntries()) == 0 && !r.changePending()
}

// tickSpares feeds the spares and picks them anew: all but the voters that are
// furthest ahead. So a spare replaces a follower that has stalled for a tick.
func (r *Replica[T]) tickSpares() {
	busy := r.log.Last().Index >= r.tickedAt+busyFrom
	r.tickedAt = r.log.Last().Index
	r.feedSpares()
	if !busy {
		return
	}
	// Ties go to the voters that follow this one in the list, to share out the work.
	self := slices.IndexFunc(r.active.Voters, func(m wire.Member) bool { return m.Node == r.config.Node })
	followers := slices.Concat(r.active.Voters[self+1:], r.active.Voters[:self])
	slices.SortStableFunc(followers, func(a, b wire.Member) int { return cmp.Compare(r.match(b.Node), r.match(a.Node)) })
	for _, m := range followers[len(r.active.Voters)/2:] {
		r.peer(m.Node).spare.is = true
	}
}

// feedSpares sends all that is gathered, and gathers no more until the next tick.
func (r *Replica[T]) feedSpares() {
	for _, m := range r.active.Voters {
		p := r.peer(m.Node)
		p.spare.is = false
		r.sendGathered(p)
	}
}
