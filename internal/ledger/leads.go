package ledger

import (
	"context"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

const weighLeadsEvery = 10 * time.Second

// weighLeads has leads follow the load, one at a time, whenever this node leads the directory, until ctx ends.
func (n *node) weighLeads(ctx context.Context) {
	for sleep.For(ctx, weighLeadsEvery) {
		load := n.shardLoads()
		if len(load) < 2 {
			continue
		}
		if next, changed := n.mesh.Survey(ctx).FollowLoad(load); changed {
			if err := n.mesh.WriteLayout(ctx, next); err != nil {
				n.log.Debug("cannot move a lead yet", "error", err)
			}
		}
	}
}

// shardLoads counts the groups of each shard that has live jobs, and what the directory weighs, if this node leads that.
func (n *node) shardLoads() map[ident.Shard]uint64 {
	load := map[ident.Shard]uint64{}
	if h := n.replica(layout.Directory); h != nil && h.IsLeader() {
		h.directory.group.Inspect(func() {
			if own := layout.DirectoryLoad(len(h.directory.state.Machines())); own > 0 {
				load[layout.Directory] = own
			}
			for _, shard := range h.directory.state.Layout().ReadyShards() {
				if groups := h.directory.state.ShardLoad(shard); groups > 0 {
					load[shard] = groups
				}
			}
		})
	}
	return load
}
