package ledger

import (
	"context"
	"slices"

	"capline/internal/base/sleep"
	"capline/internal/proto/layout"
	"capline/internal/proto/rollcall"
)

// postLedgers keeps the blob store's list of ledgers current whenever this node leads the directory, until ctx ends.
func (n *node) postLedgers(ctx context.Context) {
	for posted := []layout.Node(nil); sleep.For(ctx, layoutEvery); {
		life, ledgers := n.lifeLed(), n.mesh.Layout().Nodes
		if life.Number == 0 {
			posted = nil
		} else if !slices.Equal(ledgers, posted) && n.store.PostLedgers(ctx, ledgers, life) == nil { // The probe reports a store that fails.
			posted = ledgers
		}
	}
}

// lifeLed is zero unless this node leads a directory that has begun its life.
func (n *node) lifeLed() (life rollcall.Life) {
	if h := n.replica(layout.Directory); h != nil && h.IsLeader() {
		h.directory.group.Inspect(func() {
			if state := h.directory.state; state.HasBegun() {
				life = rollcall.Life{Incarnation: n.config.Incarnation.String(), Number: state.CurrentLife()}
			}
		})
	}
	return life
}

// findPeers learns the newest layout that a ledger has. It returns false if it could ask neither another ledger nor the blob store.
func (n *node) findPeers(ctx context.Context) (known layout.Health, asked bool) {
	known = n.mesh.Survey(ctx)
	return known, n.store.FindLedgers(ctx, n.mesh, known) == nil || n.hearsAPeer(known)
}

// findLayout is findPeers, and then turns to the blob store's log if need be.
func (n *node) findLayout(ctx context.Context) bool {
	known, asked := n.findPeers(ctx)
	n.learnStoredLayout(ctx, known)
	return asked
}

func (n *node) hearsAPeer(known layout.Health) bool {
	return slices.ContainsFunc(known.Nodes, func(peer layout.NodeHealth) bool { return peer.ID != n.config.Node && peer.Error == "" })
}
