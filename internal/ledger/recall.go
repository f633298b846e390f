package ledger

import (
	"context"
	"slices"
	"sync"

	"capline/internal/ledger/setup"
	"capline/internal/proto/layout"
)

// recall opens an empty replica of each group that the layout has moved off this node, and that still counts it as a
// member. Such a group may need this node's vote to finish that very move.
//
// A node deletes a replica only once its group has let it go, so only a disk that was lost before this start can leave
// one missing. recall is therefore finished, for good, once every other group's leader has answered.
func (n *node) recall(ctx context.Context) (finished bool, _ error) {
	elsewhere := func(l layout.Layout) []layout.Group {
		return slices.DeleteFunc(slices.Clone(l.Groups), func(g layout.Group) bool { return g.Creating || n.replica(g.ID) != nil })
	}
	if len(elsewhere(n.mesh.Layout())) == 0 {
		return false, nil // That cost no call, and the layout may be an old one with fewer groups.
	}
	health := n.mesh.Survey(ctx)
	lacksMemory := sync.OnceValue(func() bool { return n.lacksMemory(ctx) })
	_, finished = health.Counts(layout.Directory, n.config.Node)
	for _, group := range elsewhere(health.Layout) {
		counts, sure := health.Counts(group.ID, n.config.Node)
		finished = finished && sure && !counts
		if !counts || group.ID != layout.Directory && lacksMemory() {
			continue
		}
		n.log.Info("opening a replica that its group still counts on", "group", group.ID)
		if err := n.open(ctx, group.ID, setup.Members(health.Layout, group.ID)); err != nil {
			return false, err
		}
	}
	return finished, nil
}
