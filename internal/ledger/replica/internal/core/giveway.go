package core

import (
	"cmp"
	"slices"

	"capline/internal/ledger/replica/internal/wire"
)

// succession decides who should lead, among those who can. Only a leader acts on it, and only by a handover,
// so it never costs a group its leader and has no part in safety.
type succession struct {
	preferred wire.NodeID
	// handicap is this node's, since handicapAt.
	handicap   wire.Handicap
	handicapAt ticks
	// triedAt is when the last handover of this kind began. It may be zero.
	triedAt ticks
}

// PreferLeader names the node that should lead whenever it is fit to, and has no handicap.
func (r *Replica[T]) PreferLeader(node wire.NodeID) { r.succession.preferred = node }

// SetHandicap tells the replica how its node is doing.
func (r *Replica[T]) SetHandicap(h wire.Handicap) {
	if s := &r.succession; h != s.handicap {
		s.handicap, s.handicapAt = h, r.now
	}
}

// tickSuccession hands the lead to a better node, if there is one.
func (r *Replica[T]) tickSuccession() {
	s, heir, pause := &r.succession, r.succession.preferred, handBackAgainAfter
	// The wait lets the peers say whether they have the same trouble.
	givesWay := s.handicap >= wire.Slow && r.now-max(s.handicapAt, r.election.changedAt) >= giveWayAfter
	switch {
	case r.handingOver():
		return
	case givesWay:
		if heir, pause = r.heir(), giveWayAgainAfter; heir == 0 || !s.handicap.GivesWayTo(r.peer(heir).handicap) {
			return
		}
	case heir == r.config.Node || !r.active.IsVoter(heir) || !r.settled(heir):
		return
	}
	// A failed handover stalls proposals, so it is not tried again soon.
	if s.triedAt == 0 || r.now-s.triedAt >= pause {
		s.triedAt = r.now
		r.raft.TransferLeader(uint64(heir))
	}
}

func (r *Replica[T]) settled(node wire.NodeID) bool {
	p := r.peer(node)
	return p.handicap == wire.Well && r.now-max(p.steadySince, r.election.changedAt) >= settleFor && r.caughtUp(node)
}

// heir returns the voter with the least handicap of those that could take the lead now, or zero.
func (r *Replica[T]) heir() wire.NodeID {
	voters := r.active.Without(r.config.Node).Voters
	if len(voters) == 0 {
		return 0
	}
	// Groups start at different voters, so that one node does not inherit them all.
	start := int(r.config.Group%(1<<16)) / len(r.active.Voters) % len(voters)
	able := slices.DeleteFunc(slices.Concat(voters[start:], voters[:start]), func(m wire.Member) bool { return !r.caughtUp(m.Node) })
	if len(able) == 0 {
		return 0
	}
	return slices.MinFunc(able, func(a, b wire.Member) int { return cmp.Compare(r.peer(a.Node).handicap, r.peer(b.Node).handicap) }).Node
}
