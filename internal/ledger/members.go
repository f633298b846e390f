package ledger

import (
	"context"
	"slices"
	"time"

	"capline/internal/ledger/replica"
	"capline/internal/proto/layout"
)

// stepTimeout is how long a leader pursues one goal before it looks for a newer. A learner keeps catching up meanwhile.
const stepTimeout = 2 * time.Second

// pursueGoals moves a group's membership towards each goal that arrives, whenever this node leads it.
func (n *node) pursueGoals(ctx context.Context, h *hosted) {
	for logged := ""; ; {
		select {
		case <-ctx.Done():
			return
		case goal := <-h.goals:
			if err := n.pursue(ctx, h, goal); err == nil {
				logged = ""
			} else if ctx.Err() == nil && err.Error() != logged {
				logged = err.Error()
				n.log.Info("a change of members is not finished yet", "group", h.id, "reason", err)
			}
		}
	}
}

func (n *node) pursue(ctx context.Context, h *hosted, goal []replica.Member) (err error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	for err == nil && len(goal) > 0 && h.IsLeader() {
		present := h.Status().Members
		switch add, remove := nextStep(present, goal, n.mesh.Layout()); {
		case add.Node != 0:
			if h.shard != nil && !slices.ContainsFunc(present, func(m replica.MemberStatus) bool { return m.Node == add.Node }) {
				if err := n.control.Room.CheckRoom(ctx, layout.NodeID(add.Node)); err != nil {
					return err
				}
			}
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
// A voter leaves only once its successor has a vote, even if it is silent: it may only have paused, and the successor
// may be days away. So a group never has fewer voters than its goal. Of those that are to leave, a silent one goes first,
// and then the one whose zone has most voters, so that no zone gains a majority on the way.
func nextStep(present []replica.MemberStatus, goal []replica.Member, l layout.Layout) (add replica.Member, remove replica.NodeID) {
	voters := slices.DeleteFunc(slices.Clone(present), func(m replica.MemberStatus) bool { return m.Learner })
	var ids []layout.NodeID
	for _, m := range voters {
		ids = append(ids, layout.NodeID(m.Node))
	}
	most := 0
	for _, m := range present {
		if slices.ContainsFunc(goal, func(wanted replica.Member) bool { return wanted.Node == m.Node }) {
			continue
		}
		if m.Learner || !m.Active && len(voters) > len(goal) {
			return replica.Member{}, m.Node
		}
		if beside := l.Beside(layout.NodeID(m.Node), ids); beside >= most {
			remove, most = m.Node, beside
		}
	}
	if most > 1 && len(voters) > len(goal) {
		return replica.Member{}, remove
	}
	for _, wanted := range goal {
		if !slices.ContainsFunc(voters, func(m replica.MemberStatus) bool { return m.Member == wanted }) {
			return wanted, 0
		}
	}
	return replica.Member{}, remove
}
