package core

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"capline/internal/ledger/replica/internal/wire"
)

// The exported operations in this file each take one step towards a goal, and say
// whether it has been reached. They keep no state, so a caller repeats them, on
// whichever replica leads.

func (r *Replica[T]) learnMembership(m wire.Membership) {
	if m.Index > r.known.Index {
		r.remember(r.known.All())
		r.known = m
	}
}

func (r *Replica[T]) learnCommittedChanges() {
	for _, m := range r.log.Changes() {
		if m.Index <= r.hard.Commit {
			r.learnMembership(m)
		}
	}
}

// commitKnownMembership tells a leaderless Raft what a peer's report has shown to
// be committed. Otherwise the best log could belong to a voter that still takes
// itself for a learner, and nobody could lead. The mark shows that this log has the very entries.
func (r *Replica[T]) commitKnownMembership() {
	marked := r.holdsMark() && (r.known.Index <= r.marks.seen.Index || r.marks.seen.Index == 0)
	if r.known.Index > r.hard.Commit && r.soft.Lead == raft.None && r.log.Has(r.known.Position) && marked {
		r.tellRaft(r.hard.Term, r.known.Index)
	}
}

func (r *Replica[T]) applyChange(e *pb.Entry) {
	change, next, err := wire.DecodeChange(e)
	check(err)
	r.raft.ApplyConfChange(change)
	previous := r.active
	r.active = next
	// After a restart this replica must not wait for a member that has left.
	r.saveCommit()
	if r.leads() {
		r.config.Logger.Info("membership changed", "voters", describe(next.Voters), "learners", describe(next.Learners))
		for _, m := range union(next.All(), previous.All()) {
			if m.Node != r.config.Node {
				r.sendReport(m.Node, false)
			}
		}
	}
}

// changePending reports whether the log holds a change that is not yet in effect.
// Nothing is proposed behind one. So whoever holds a later entry knows that the
// change is committed, and recovery never needs the log of a node that cannot lead.
func (r *Replica[T]) changePending() bool {
	changes := r.log.Changes()
	return len(changes) > 0 && changes[len(changes)-1].Index > r.active.Index
}

func (r *Replica[T]) proposeChange(kind pb.ConfChangeType, node wire.NodeID, next wire.Membership) {
	if term, _ := r.log.Term(r.applied); term == r.hard.Term && r.applied >= r.active.Index && !r.changePending() {
		r.Do(func() {
			_ = r.raft.ProposeConfChange(wire.NewChange(kind, node, next)) // if dropped, the next step tries again
		})
	}
}

// AddMember makes a node a learner, and a voter once it has caught up. For a
// member it changes the address.
func (r *Replica[T]) AddMember(m wire.Member) (done bool, err error) {
	if err := m.Check(); err != nil {
		return false, err
	}
	if r.leader != r.config.Node {
		return false, r.notLeader()
	}
	next, known := r.active.Without(m.Node), r.member(m.Node) == m
	switch voter := r.active.IsVoter(m.Node); {
	case voter && known:
		return true, nil
	case voter || known && r.caughtUp(m.Node):
		next.Voters = append(next.Voters, m)
		r.proposeChange(pb.ConfChangeAddNode, m.Node, next)
	case len(next.All()) >= wire.MaxMembers:
		return false, fmt.Errorf("a group has at most %d members: remove one first", wire.MaxMembers)
	case !known || !r.active.Has(m.Node):
		next.Learners = append(next.Learners, m)
		r.proposeChange(pb.ConfChangeAddLearnerNode, m.Node, next)
	}
	return false, nil
}

// RemoveMember removes a node. A leader that is to go hands over first.
func (r *Replica[T]) RemoveMember(node wire.NodeID) (done bool, err error) {
	next := r.active.Without(node)
	switch {
	case r.leader != r.config.Node:
		return false, r.notLeader()
	case !r.active.Has(node):
		return true, nil
	case len(next.Voters) == 0:
		return false, errors.New("a group's last voter cannot be removed: add another first")
	case !quorum(next.Voters, r.heardLately):
		if r.now-r.election.changedAt >= campaignAfter {
			return false, fmt.Errorf("without node %d too few voters would be up: bring the others back, or remove a dead one first", node)
		}
	case node == r.config.Node:
		r.HandOver()
	default:
		r.proposeChange(pb.ConfChangeRemoveNode, node, next)
	}
	return false, nil
}

// TransferLeadership makes node the leader, once it has caught up.
func (r *Replica[T]) TransferLeadership(node wire.NodeID) (done bool, err error) {
	switch {
	case r.leader == node && node != 0:
		return true, nil
	case !r.known.IsVoter(node):
		return false, fmt.Errorf("node %d is not a voter of group %d", node, r.config.Group)
	case r.leader == r.config.Node:
		if r.caughtUp(node) {
			r.Do(func() { r.raft.TransferLeader(uint64(node)) })
		}
	case r.leader != 0 || r.stopped.Load():
		return false, r.notLeader()
	}
	return false, nil
}

// HandOver passes leadership to any voter that can take it. It is done when this
// replica has answered every caller and another leads, or when none can.
func (r *Replica[T]) HandOver() (done bool) {
	if r.leader != r.config.Node {
		leaving := r.leader == 0 && r.election.changedAt > 0 && r.now-r.election.changedAt < orphanAfter
		return r.stopped.Load() || !leaving && len(r.proposals.waiting) == 0
	}
	if r.handingOver() {
		return false
	}
	if node := r.heir(); node != 0 {
		r.Do(func() { r.raft.TransferLeader(uint64(node)) })
		return false
	}
	return len(r.active.Voters) == 1 || r.now-r.election.changedAt >= campaignAfter
}

// Retire keeps the others from choosing this replica as leader, ahead of a stop.
func (r *Replica[T]) Retire() { r.retiring = true }

func (r *Replica[T]) handingOver() bool { return r.raft.BasicStatus().LeadTransferee != raft.None }

// tickLeadersRaft renews a handover that waits only for the mark. Raft allows it a second, and sees the heir's
// acknowledgements only once they are marked. No entry is added meanwhile, so the mark catches up or the lead is given up.
func (r *Replica[T]) tickLeadersRaft() {
	heir := wire.NodeID(r.raft.BasicStatus().LeadTransferee)
	r.raft.Tick()
	if heir == 0 || r.handingOver() || r.raft.BasicStatus().RaftState != raft.StateLeader {
		return
	}
	if r.caughtUp(heir) && min(r.match(heir), r.acknowledged()) > r.marks.covered {
		r.raft.TransferLeader(uint64(heir))
	}
}

// caughtUp reports whether node is cleared, close behind, and answering now.
func (r *Replica[T]) caughtUp(node wire.NodeID) (ok bool) {
	if p := r.peer(node); !p.fit || r.now-p.heardAt > answersWithin {
		return false
	}
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == uint64(node) {
			ok = progress.State == tracker.StateReplicate &&
				r.log.WeightAfter(progress.Match)-r.log.WeightAfter(r.hard.Commit) < nearBytes
		}
	})
	return ok
}
