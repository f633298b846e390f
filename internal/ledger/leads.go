package ledger

import (
	"context"
	"slices"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

const weighLeadsEvery = 10 * time.Second

// weighLeads has leads follow the load, one at a time, whenever this node leads the directory, until ctx ends.
func (n *node) weighLeads(ctx context.Context) {
	var named []layout.NodeID
	for sleep.For(ctx, weighLeadsEvery) {
		load, laggards := n.shardLoads(), n.control.Room.Laggards(time.Now())
		if len(laggards) > 0 && !slices.Equal(laggards, named) {
			n.log.Info("some ledgers' shards lag far behind the others', so they get no new jobs or leads", "ledgers", laggards)
		}
		named = laggards
		if len(load) < 2 {
			continue
		}
		if next, changed := n.mesh.Survey(ctx).FollowLoad(load, laggards...); changed {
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
