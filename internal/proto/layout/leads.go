package layout

import (
	"slices"

	"capline/internal/proto/ident"
)

// A handover stalls a shard for a moment, and gives owners one more saved allowance. So one is made only
// from a ledger that leads leastLed groups of jobs, and only if neither ledger then has more than keptPercent of what that had.
const leastLed, keptPercent = 100_000, 80

// FollowLoad returns the next layout if handing one shard to another member would relieve a busy ledger, the busiest first.
// It goes by who leads now, so the shards of a lost zone are evened out too.
func (h Health) FollowLoad(load map[ident.Shard]uint64) (_ Layout, changed bool) {
	led := map[NodeID]uint64{}
	for shard, groups := range load {
		led[h.Leader(shard)] += groups
	}
	var best struct {
		shard         ident.Shard
		member        int
		before, after uint64
	}
	for _, shard := range h.Layout.ReadyShards() {
		group, before := h.Layout.Groups[shard], led[h.Leader(shard)]
		if before < max(leastLed, best.before) || !h.Settled(group) {
			continue
		}
		for i := 1; i < len(group.Members); i++ {
			after := max(before-load[shard], led[group.Members[i]]+load[shard])
			if 100*after <= keptPercent*before && h.isUp(group.Members[i]) && (before > best.before || after < best.after) {
				best.shard, best.member, best.before, best.after = shard, i, before, after
			}
		}
	}
	if best.member == 0 {
		return h.Layout, false
	}
	next := h.Layout.next()
	members := next.Groups[best.shard].Members
	members[0], members[best.member] = members[best.member], members[0]
	return next, true
}

func (h Health) isUp(id NodeID) bool {
	return slices.ContainsFunc(h.Nodes, func(n NodeHealth) bool { return n.ID == id && n.State() == "up" })
}
