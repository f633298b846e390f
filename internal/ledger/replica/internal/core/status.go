package core

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/raft/v3"

	"capline/internal/ledger/replica/internal/stored"
	"capline/internal/ledger/replica/internal/wire"
)

// Status describes the replica.
func (r *Replica[T]) Status() Status {
	s := Status{
		Group: r.config.Group, Node: r.config.Node, Cleared: r.recovery.cleared && r.recovery.lost == "", Leader: r.leader, Term: r.hard.Term,
		LastTerm: r.log.Last().Term, LastIndex: r.log.Last().Index, CommitIndex: r.hard.Commit, AppliedIndex: r.applied,
		SnapshotIndex: r.snapshots.current.Index, LogBytes: r.log.DiskSize(), SnapshotBytes: r.snapshots.current.Size,
	}
	s.Role, s.Waiting = r.role()
	s.Lost, s.MembersIndex, s.Estranged = r.recovery.lost != "", r.known.Index, r.estranged
	s.HoldsMark, s.MarkIndex = r.holdsMark() && r.marks.readErr == nil && !r.estranged, r.marks.seen.Index
	s.Witness, s.Witnessed, s.Doubt = r.marks.setting(), r.marks.Witness.Sound && r.marks.setting() == r.marks.Setting.Number, r.doubt.announced
	if r.leads() {
		s.Chain = r.chain.status
	}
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
	case r.refill.attempt != nil && r.refill.failure == nil:
		return Recovering, "catches up from the blob store, since no ledger has all that was confirmed"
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
	switch err := cmp.Or(m.readErr, m.writeErr); {
	case errors.Is(err, stored.ErrLaterRelease):
		return LaterMark, fmt.Sprintf("cannot go on, because %v", err)
	case errors.Is(err, stored.ErrOutdated):
		return WitnessOutdated, fmt.Sprintf("cannot lead, because %v", err)
	case errors.Is(err, stored.ErrWitness):
		return WitnessDown, fmt.Sprintf("waits for %v", err)
	case err != nil:
		return StoreDown, fmt.Sprintf("waits for the blob store: %v", err)
	}
	voters := r.presumedVoters()
	silent, best := r.poll(voters)
	if m.mustHeal() && r.leader == 0 && r.now-m.seenAt >= reportLasts && (len(silent) > 0 || !r.fallsShort()) {
		return r.haltForLostMark(silent, best)
	}
	if !r.mayBeBehind() || !best.Before(m.goal().Position) || 2*len(silent) >= len(voters) {
		return "", ""
	}
	short := "was rolled back: the mark in the blob store shows confirmed entries that "
	if best.Before(m.Witness.Position) {
		short = "was rolled back: the witness shows confirmed entries that "
	}
	if best.Index == 0 {
		short = "has no data, and so " + short
	}
	switch failure := r.refill.failure; {
	case len(silent) > 0:
		return BehindMark, short + "only " + describe(silent) + " may still have. Start that, even on an empty disk"
	case failure == nil:
		return "", ""
	case !errors.Is(failure, errNoChain) && !errors.Is(failure, stored.ErrDamaged):
		return StoreDown, fmt.Sprintf("waits for the blob store, to catch up from it: %v", failure)
	case m.Witness.Sound && r.holds(m.Witness.Point()):
		return RolledBack, fmt.Sprintf("has all that the witness shows, and the blob store cannot give what its own mark names (%v). "+
			"If the witness is sound, remove %s from the store", failure, r.config.Log.Head(nil).Path)
	default:
		return RolledBack, fmt.Sprintf("%sno ledger has, and the blob store cannot give them (%v). Bring back a newer disk or store, or restore the cluster", short, failure)
	}
}

func (r *Replica[T]) haltForLostMark(silent []wire.Member, best wire.Position) (halt Halt, why string) {
	lost := fmt.Sprintf("cannot tell whether it has been rolled back, because %v", stored.ErrLost)
	switch {
	case len(silent) > 0:
		return MarkLost, lost + ", and so waits to hear from " + describe(silent)
	case best.Index == 0:
		return MarkLost, lost + ", and no ledger has data: put back the present mark, or restore the cluster"
	}
	return "", ""
}

// mayBeBehind reports whether this replica falls short of a mark that is older than its peers' reports. Only those can show that they do too.
func (r *Replica[T]) mayBeBehind() bool {
	return r.leader == 0 && r.fallsShort() && r.now-r.marks.seenAt >= reportLasts
}

// presumedVoters are the seeds, until this replica or a peer has data.
func (r *Replica[T]) presumedVoters() []wire.Member {
	if len(r.known.Voters) == 0 {
		return r.config.Seeds
	}
	return r.known.Voters
}

// poll returns the members that have not reported lately, and the best log of the others and of this replica.
func (r *Replica[T]) poll(members []wire.Member) (silent []wire.Member, best wire.Position) {
	best = r.log.Last()
	for _, m := range members {
		switch report := r.recentReport(m.Node); {
		case m.Node == r.config.Node:
		case report == nil:
			silent = append(silent, m)
		case best.Before(report.Last):
			best = report.Last
		}
	}
	return silent, best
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
