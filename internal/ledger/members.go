package ledger

import (
	"context"
	"slices"
	"time"

	"capline/internal/ledger/replica"
)

// stepTimeout is how long a leader pursues one goal before it looks for a newer. A learner keeps catching up meanwhile.
const stepTimeout = 2 * time.Second

// pursueGoals moves a group's membership towards each goal that arrives, whenever this node leads it.
func (n *node) pursueGoals(ctx context.Context, h *hosted) {
	for {
		select {
		case <-ctx.Done():
			return
		case goal := <-h.goals:
			if err := n.pursue(ctx, h, goal); err != nil && ctx.Err() == nil {
				n.log.Info("a change of members is not finished yet", "group", h.id, "reason", err)
			}
		}
	}
}

func (n *node) pursue(ctx context.Context, h *hosted, goal []replica.Member) (err error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	for err == nil && len(goal) > 0 && h.IsLeader() {
		switch add, remove := nextStep(h.Status().Members, goal); {
		case add.Node != 0:
			n.log.Info("adding a member", "group", h.id, "member", add.Node)
			err = h.AddMember(ctx, add)
		case remove != 0:
			n.log.Info("removing a member", "group", h.id, "member", remove)
			err = h.RemoveMember(ctx, remove)
		default:
			return nil
		}
	}
	return err
}

// nextStep picks one change of membership, or none.
//
// A live voter leaves only after its successor has arrived, so a planned move never costs a copy.
// A dead one leaves first, because a replica that restarts may have to wait for every voter.
// The group never falls more than one voter short.
func nextStep(present []replica.MemberStatus, goal []replica.Member) (add replica.Member, remove replica.NodeID) {
	voters := slices.DeleteFunc(slices.Clone(present), func(m replica.MemberStatus) bool { return m.Learner })
	for _, m := range present {
		if slices.Contains(goal, m.Member) {
			continue
		}
		if m.Learner || !m.Active && len(voters) >= len(goal) {
			return replica.Member{}, m.Node
		}
		remove = m.Node
	}
	for _, wanted := range goal {
		if !slices.ContainsFunc(voters, func(m replica.MemberStatus) bool { return m.Member == wanted }) {
			return wanted, 0
		}
	}
	return replica.Member{}, remove
}
