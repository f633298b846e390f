package ledger

import (
	"context"
	"slices"

	"capline/internal/base/sleep"
	"capline/internal/proto/layout"
)

// postLedgers keeps the blob store's list of ledgers current whenever this node leads the directory, until ctx ends.
func (n *node) postLedgers(ctx context.Context) {
	for posted := []layout.Node(nil); sleep.For(ctx, layoutEvery); {
		h, ledgers := n.replica(layout.Directory), n.mesh.Layout().Nodes
		if h == nil || !h.IsLeader() || !h.directory.hasBegun() {
			posted = nil
		} else if !slices.Equal(ledgers, posted) && n.store.PostLedgers(ctx, ledgers) == nil { // The probe reports a store that fails.
			posted = ledgers
		}
	}
}

func (d *hostedDirectory) hasBegun() (begun bool) {
	d.group.Inspect(func() { begun = d.state.HasBegun() })
	return begun
}

// findPeers learns the newest layout that it can. It returns false if it could ask neither another ledger nor the blob store.
func (n *node) findPeers(ctx context.Context) bool {
	known := n.mesh.Survey(ctx)
	return n.store.FindLedgers(ctx, n.mesh, known) == nil ||
		slices.ContainsFunc(known.Nodes, func(peer layout.NodeHealth) bool { return peer.ID != n.config.Node && peer.Error == "" })
}
