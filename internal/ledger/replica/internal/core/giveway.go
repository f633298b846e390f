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
	// Standing is this node's. It has had that handicap since handicapAt.
	wire.Standing
	handicapAt ticks
	// triedAt is when the last handover of this kind began. It may be zero.
	triedAt ticks
}

// PreferLeader names the node that should lead whenever it is fit to, and has no handicap.
func (r *Replica[T]) PreferLeader(node wire.NodeID) { r.succession.preferred = node }

// SetStanding tells the replica how its node is doing.
func (r *Replica[T]) SetStanding(standing wire.Standing) {
	if standing.Handicap != r.succession.Handicap || standing.ApartFromRoom() != r.succession.ApartFromRoom() {
		r.succession.handicapAt = r.now
	}
	r.succession.Standing = standing
}

// standing adds what this replica knows, and its node may not have heard yet.
func (r *Replica[T]) standing() wire.Standing {
	standing := r.succession.Standing
	standing.StoreAils = standing.StoreAils || r.StoreAils()
	if r.Stalled() {
		standing.Handicap = max(standing.Handicap, wire.Ailing)
	}
	return standing
}

// tickSuccession hands the lead to a better node, if there is one.
func (r *Replica[T]) tickSuccession() {
	s, heir, pause := &r.succession, r.succession.preferred, handBackAgainAfter
	// The wait lets the peers say whether they have the same trouble.
	givesWay := s.Handicap >= wire.Slow && r.now-max(s.handicapAt, r.election.changedAt) >= giveWayAfter
	switch {
	case r.handingOver():
		return
	case givesWay:
		if heir, pause = r.heir(), giveWayAgainAfter; heir == 0 || !r.givesWayTo(r.peer(heir).Standing) {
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

// givesWayTo lets a slow leader go only if it is the exception, and the heir has room. Otherwise the leads would pile
// up on whichever node looked best, and make it the next to be slow.
func (r *Replica[T]) givesWayTo(heir wire.Standing) bool {
	if r.succession.Handicap <= wire.Ailing && r.hasWorseStore(heir) {
		return false
	}
	own := r.succession.Standing
	if own.Handicap > wire.Slow && heir.Handicap < own.Handicap {
		return true
	}
	keepsUp := func(node wire.NodeID) bool { return node != r.config.Node && r.peer(node).ApartFromRoom() < wire.Slow }
	isQuicker := own.ApartFromRoom() == wire.Slow && heir.ApartFromRoom() == wire.Well && heir.Handicap <= own.Handicap
	return isQuicker && heir.Surplus < mostSurplus && quorum(r.active.Voters, keepsUp)
}

// hasWorseStore is true of a peer that may take seconds to fence the mark, during which the group has no leader.
func (r *Replica[T]) hasWorseStore(peer wire.Standing) bool {
	return peer.StoreAils && !r.standing().StoreAils
}

func (r *Replica[T]) settled(node wire.NodeID) bool {
	p := r.peer(node)
	return p.Handicap == wire.Well && !r.hasWorseStore(p.Standing) && r.now-max(p.steadySince, r.election.changedAt) >= settleFor && r.caughtUp(node)
}

// heir returns the voter with the least handicap, then the better store, and then the least surplus, of those that could take the lead now, or zero.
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
	ails := func(p *peer) int {
		if p.StoreAils {
			return 1
		}
		return 0
	}
	return slices.MinFunc(able, func(a, b wire.Member) int {
		p, q := r.peer(a.Node), r.peer(b.Node)
		return cmp.Or(cmp.Compare(p.Handicap, q.Handicap), cmp.Compare(p.ApartFromRoom(), q.ApartFromRoom()), ails(p)-ails(q), cmp.Compare(p.Surplus, q.Surplus))
	}).Node
}
