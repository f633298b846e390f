package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"capline/internal/ledger/replica/internal/wire"
)

// election replaces Raft's randomised timer. Voters campaign in a fixed order, a
// rankStep apart, so the first try nearly always wins and can come early.
type election struct {
	// due is when the first voter in that order campaigns.
	due ticks
	// heardAt is when former, the latest leader, was last heard.
	heardAt ticks
	former  wire.NodeID
	// polledAt is when this replica last asked for pre-votes.
	polledAt ticks
	// yieldUntil is how long this replica stands aside for a rival that it supports.
	yieldUntil ticks
	// candidacies counts real elections since there was last a leader.
	candidacies int
	// changedAt is when this replica last began or ceased to lead.
	changedAt ticks
	// cutOff is set on a leader that has not heard from a quorum lately.
	cutOff bool
}

func (r *Replica[T]) heardLeader(node wire.NodeID) {
	e := &r.election
	e.former, e.heardAt, e.due, e.yieldUntil, e.candidacies = node, r.now, r.now+campaignAfter, 0, 0
}

// PeerClosed reports that a node's connection was closed from its side, which
// nearly always means that its process has ended. If this is wrong, the others
// refuse their pre-votes and no harm is done.
func (r *Replica[T]) PeerClosed(node wire.NodeID) {
	if r.raft == nil {
		return
	}
	r.Do(func() {
		r.raft.ReportUnreachable(uint64(node))
		r.peer(node).fit = false
		r.feedSpares()
		if wire.NodeID(r.soft.Lead) == node || r.soft.Lead == raft.None && wire.NodeID(r.hard.Vote) == node {
			_ = r.raft.ForgetLeader() // never fails
			r.election.due, r.election.yieldUntil, r.election.former = r.now+1, 0, node
			r.peer(node).buriedUntil = r.now + 2*heartbeatEvery
			if !r.holdsMark() { // It will not campaign, and its report tells the others not to wait for its turn.
				r.sendReportToVoters()
			}
		}
	})
}

func (r *Replica[T]) sendReportToVoters() {
	for _, m := range r.known.Without(r.config.Node).Voters {
		r.sendReport(m.Node, false)
	}
}

func (r *Replica[T]) tickElection(beat bool) {
	if r.leads() {
		r.tickSpares()
		if beat {
			r.tickLeadersRaft()
		}
		r.election.cutOff = r.now-r.election.changedAt >= campaignAfter && !quorum(r.active.Voters, r.heardLately)
		r.tickSuccession()
		return
	}
	if r.soft.Lead != raft.None && r.now-r.election.heardAt >= forgetAfter {
		_ = r.raft.ForgetLeader()
	}
	r.commitKnownMembership()
	if r.now >= r.election.due && r.now >= r.election.due+r.rank()*rankStep {
		r.election.polledAt = r.now
		r.campaign()
	}
}

func quorum(voters []wire.Member, counts func(wire.NodeID) bool) bool {
	count := 0
	for _, m := range voters {
		if counts(m.Node) {
			count++
		}
	}
	return count > len(voters)/2
}

// rank is this replica's place in the order of campaigns. The order starts at the
// preferred leader, or else at a voter that depends on the group, and leaves out
// the leader that has just failed, and the voters that have since reported a shorter log.
func (r *Replica[T]) rank() (rank ticks) {
	voters := r.known.Voters
	start := slices.IndexFunc(voters, func(m wire.Member) bool { return m.Node == r.succession.preferred })
	if start < 0 {
		start = int(r.config.Group % (1 << 16))
	}
	for i := range voters {
		node := voters[(start+i)%len(voters)].Node
		switch p := r.peer(node); {
		case node == r.config.Node:
			return rank
		case node == r.election.former:
		case p.report != nil && p.reportedAt > r.election.heardAt && p.report.Last.Before(r.log.Last()):
		default:
			rank++
		}
	}
	return rank
}

func (r *Replica[T]) campaign() {
	if r.mayCampaign() && !r.fencing() {
		_ = r.raft.Campaign() // never fails
		r.election.due = r.now + r.jittered(pollAgainAfter)
	}
}

func (r *Replica[T]) jittered(wait ticks) ticks {
	return wait + ticks(r.config.Rand.Int64N(int64(wait)))
}

// considerCandidate passes a request for a vote to Raft, and steers clear of a
// split election: the better candidate hurries, and the other holds back.
func (r *Replica[T]) considerCandidate(request *pb.Message) {
	theirs, ours := namedEntry(request), r.log.Last()
	if request.GetType() == pb.MsgVote {
		if request.GetTerm() > r.hard.Term && !theirs.Before(ours) {
			r.yield(campaignAfter)
		}
		r.step(request)
		return
	}
	racing := r.soft.RaftState == raft.StatePreCandidate && r.now-r.election.polledAt < pollAgainAfter
	if racing && theirs == ours && request.GetTerm() == r.hard.Term+1 && request.GetFrom() > uint64(r.config.Node) {
		r.campaign()
		return
	}
	r.step(request)
	switch {
	case r.soft.Lead != raft.None || r.soft.RaftState == raft.StateCandidate:
	case theirs.Before(ours):
		if !r.yielding() {
			r.election.polledAt = r.now
			r.campaign()
		}
	default:
		r.yield(pollAgainAfter)
	}
}

func (r *Replica[T]) yield(wait ticks) {
	e := &r.election
	e.due, e.yieldUntil = max(e.due, r.now+wait), max(e.yieldUntil, r.now+wait)
}

func (r *Replica[T]) yielding() bool { return r.now < r.election.yieldUntil }

func (r *Replica[T]) changeRole(next raft.SoftState) {
	previous, e := r.soft, &r.election
	r.soft = next
	switch {
	case next.RaftState == previous.RaftState:
	case next.RaftState == raft.StateCandidate:
		// Backing off lets an election finish on a disk with slow fsyncs.
		e.due = r.now + r.jittered(electAgainAfter<<min(e.candidacies, 3))
		e.candidacies++
		r.marks.stale = true
	case next.RaftState == raft.StateLeader:
		e.changedAt, e.candidacies, e.cutOff = r.now, 0, false
		r.abandonProposals() // of an earlier term, whose indexes may be used again
	case previous.RaftState == raft.StateLeader:
		e.changedAt, e.due, e.cutOff = r.now, r.now+campaignAfter, false
		r.feedSpares()
	}
}

// servingLeader is the node to which proposals should go.
func (r *Replica[T]) servingLeader() wire.NodeID {
	if r.election.cutOff {
		return 0
	}
	return wire.NodeID(r.soft.Lead)
}

func (r *Replica[T]) announceLeader(node wire.NodeID) {
	if node == r.leader {
		return
	}
	r.leader = node
	r.config.Logger.Info("leader changed", "leader", node, "term", r.hard.Term)
	r.driver.LeaderChanged(r.member(node))
	r.refuseReads()
	if node != 0 && node != r.config.Node {
		r.refuseHeld()
	}
}
