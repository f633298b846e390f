package layout

import (
	"cmp"
	"slices"

	"capline/internal/proto/ident"
)

// A handover stalls a shard for a moment, and gives owners one more saved allowance. So one is made only from a ledger that leads
// leastLed groups of jobs. It must move leastMoved of those, and one part in leastPart, and leave the heir at most heirsPercent of that load.
const (
	leastLed, leastMoved    = 100_000, 20_000
	leastPart, heirsPercent = 20, 80
)

// FollowLoad returns the next layout if handing one shard to another member would relieve a busy ledger, the busiest first.
// The directory's load counts, and its lead stays, since a new leader would have to hear from the whole fleet. Laggards are handed nothing.
func (h Health) FollowLoad(load map[ident.Shard]uint64, laggards ...NodeID) (_ Layout, changed bool) {
	led := map[NodeID]uint64{}
	for shard, groups := range load {
		led[h.nextLeader(shard)] += groups
	}
	var best struct {
		shard                ident.Shard
		member               int
		before, after, heirs uint64
	}
	for _, shard := range h.Layout.ReadyShards() {
		group, before := h.Layout.Groups[shard], led[h.nextLeader(shard)]
		if before < max(leastLed, best.before) || load[shard] < max(leastMoved, before/leastPart) || !h.Settled(group) {
			continue
		}
		for i := 1; i < len(group.Members); i++ {
			heirs := led[group.Members[i]] + load[shard]
			after := max(before-load[shard], heirs)
			better := cmp.Or(cmp.Compare(best.before, before), cmp.Compare(after, best.after), cmp.Compare(heirs, best.heirs)) < 0
			if better && 100*heirs <= heirsPercent*before && h.isUp(group.Members[i]) && !slices.Contains(laggards, group.Members[i]) {
				best.shard, best.member, best.before, best.after, best.heirs = shard, i, before, after, heirs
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

// nextLeader counts a handover from when it is ordered, since an heir that has fallen behind may not take it for a minute.
// While the first member is down it is whoever leads now, so the shards of a lost zone are evened out too.
func (h Health) nextLeader(id ident.Shard) NodeID {
	if int(id) < len(h.Layout.Groups) {
		if members := h.Layout.Groups[id].Members; len(members) > 0 && h.isUp(members[0]) {
			return members[0]
		}
	}
	return h.Leader(id)
}

func (h Health) isUp(id NodeID) bool {
	return slices.ContainsFunc(h.Nodes, func(n NodeHealth) bool { return n.ID == id && n.State() == "up" })
}

// DirectoryLoad is the work of leading the directory, in groups of jobs. A machine's heartbeats and a group cost a leader about
// the same: see journal/million-on-many-hosts.md. It goes in steps, so a small fleet weighs nothing.
func DirectoryLoad(machines int) uint64 { return uint64(machines / leastLed * leastLed) }
