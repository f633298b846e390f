package core

import (
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/raft/v3"

	"capline/internal/ledger/replica/internal/wire"
)

// Status describes the replica.
func (r *Replica[T]) Status() Status {
	s := Status{
		Group: r.config.Group, Node: r.config.Node, Cleared: r.recovery.cleared && r.recovery.lost == "", Leader: r.leader, Term: r.hard.Term,
		LastIndex: r.log.Last().Index, CommitIndex: r.hard.Commit, AppliedIndex: r.applied,
		SnapshotIndex: r.snapshots.current.Index, LogBytes: r.log.DiskSize(), SnapshotBytes: r.snapshots.current.Size,
	}
	s.Role, s.Waiting = r.role()
	if s.Waiting != "" && r.recovery.lost != "" {
		s.Waiting += " (" + r.recovery.lost + ")"
	}
	match := r.matches()
	for _, m := range r.known.All() {
		s.Members = append(s.Members, MemberStatus{
			Member: m, Learner: !r.known.IsVoter(m.Node), Match: match[m.Node],
			Active: r.leads() && r.heardLately(m.Node) && (m.Node == r.config.Node || r.peer(m.Node).fit),
		})
	}
	return s
}

func (r *Replica[T]) role() (role Role, waiting string) {
	switch {
	case r.stopped.Load():
		return Stopped, "has stopped"
	case r.known.Index != 0 && !r.known.Has(r.config.Node):
		return Outside, r.obstacle()
	case r.raft == nil:
		return Recovering, r.obstacle()
	case !r.recovery.cleared:
		return CatchingUp, fmt.Sprintf("has entries up to %d, and waits for a leader to send those up to %d",
			r.log.Last().Index, r.recovery.floor.Index)
	case r.election.cutOff:
		silent := slices.DeleteFunc(slices.Clone(r.active.Voters), func(m wire.Member) bool { return r.heardLately(m.Node) })
		return Leader, "has lost its quorum, and waits to hear from " + describe(silent)
	case r.leads():
		return Leader, ""
	case r.leader == 0:
		waiting = "waits for a majority of " + describe(r.known.Voters) + " to elect a leader"
	}
	switch {
	case !r.known.IsVoter(r.config.Node):
		return Learner, waiting
	case r.soft.RaftState == raft.StateFollower:
		return Follower, waiting
	}
	return Candidate, waiting
}

func describe(members []wire.Member) string {
	if len(members) == 0 {
		return "nobody"
	}
	names := make([]string, len(members))
	for i, m := range members {
		names[i] = fmt.Sprintf("node %d at %s", m.Node, m.Addr)
	}
	return strings.Join(names, ", ")
}
