package placer

import (
	"capline/internal/placer/bids"
	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
)

// summon passes a shard's word on to those of its machines that are here.
func (m *sessionSet) summon(summons *wire.Summons, now bids.Moment) {
	for _, id := range summons.Now {
		if s := m.proven[id]; s != nil {
			m.tell(s, &wire.Speak{Shard: summons.Shard, Now: true})
		}
	}
	for _, id := range summons.Soon {
		if s := m.proven[id]; s != nil {
			m.tellSoon(s, &wire.Speak{Shard: summons.Shard}, now)
		}
	}
}

// summonHolders follows news of a shard's leader, who does not know what quiet the last one gave.
func (m *sessionSet) summonHolders(shard ident.Shard, now bids.Moment) {
	for s := range m.all {
		if s.bidder.HoldsAt(shard) {
			m.tellSoon(s, &wire.Speak{Shard: shard}, now)
		}
	}
}
