package core

import (
	"cmp"
	"errors"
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
	s.Lost, s.MembersIndex, s.Estranged = r.recovery.lost != "", r.known.Index, r.estranged
	s.HoldsMark, s.MarkIndex = r.holdsMark() && r.marks.readErr == nil && !r.estranged, r.marks.seen.Index
	if s.Waiting != "" && r.recovery.lost != "" {
		s.Waiting += " (" + r.recovery.lost + ")"
	}
	if halt, why := r.halt(); halt != "" && s.Role != Stopped && s.Role != Outside {
		s.Halt, s.Waiting = halt, why
	}
	for _, m := range r.known.All() {
		s.Members = append(s.Members, MemberStatus{
			Member: m, Learner: !r.known.IsVoter(m.Node), Match: r.match(m.Node), Lags: r.lags(m.Node), Handicap: r.peer(m.Node).Handicap,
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

func (r *Replica[T]) halt() (halt Halt, why string) {
	if r.estranged {
		return RolledBack, estrangedWords
	}
	m := &r.marks
	if err := cmp.Or(m.readErr, m.writeErr); errors.Is(err, ErrMarkLost) {
		return MarkLost, fmt.Sprintf("cannot tell whether it has been rolled back, because %v: put back the present mark, or restore the cluster", err)
	} else if err != nil {
		return StoreDown, fmt.Sprintf("waits for the blob store: %v", err)
	}
	// Only reports that are newer than the mark can show that a peer falls short of it.
	if r.leader != 0 || !m.known || r.holdsMark() || r.now-m.seenAt < reportLasts {
		return "", ""
	}
	voters := r.known.Voters
	if len(voters) == 0 {
		voters = r.config.Seeds
	}
	var silent []wire.Member
	best := r.log.Last()
	for _, voter := range voters {
		switch p := r.peer(voter.Node); {
		case voter.Node == r.config.Node:
		case p.report == nil || r.now-p.reportedAt >= reportLasts:
			silent = append(silent, voter)
		case best.Before(p.report.Last):
			best = p.report.Last
		}
	}
	short := "was rolled back: the mark in the blob store shows confirmed entries that "
	if best.Index == 0 {
		short = "has no data, and so " + short
	}
	switch {
	case !best.Before(m.seen.Position) || 2*len(silent) >= len(voters):
		return "", ""
	case len(silent) > 0:
		return BehindMark, short + "only " + describe(silent) + " may still have. Start that, or restore the cluster"
	}
	return RolledBack, short + "no ledger has. Bring back a newer disk, or restore the cluster"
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
