package layout

import (
	"math/rand/v2"
	"testing"

	"capline/internal/base/must"
	"capline/internal/proto/ident"
)

func TestLeadsFollowAnyLoadAndComeToRest(t *testing.T) {
	for seed := range uint64(50) {
		random, l, load := rand.New(rand.NewPCG(seed, 2)), must.Get(New(inZones("aaabbcc"), 3)), map[ident.Shard]uint64{}
		for _, shard := range l.ReadyShards() {
			if load[shard] = random.Uint64N(100_000); l.Groups[shard].Members[0] == 4 {
				load[shard] += 1_000_000
			}
		}
		for moves, changed := 0, true; changed; moves++ {
			if l, changed = atRest(l).FollowLoad(load); moves > len(l.Groups) {
				t.Fatalf("seed %d: the leads never rest", seed)
			}
		}
		checkRule(t, l)
		led := map[NodeID]uint64{}
		for shard, groups := range load {
			if led[l.Groups[shard].Members[0]] += groups; led[l.Groups[shard].Members[0]] >= 2_000_000 {
				t.Fatalf("seed %d: a ledger still leads two large shards", seed)
			}
		}
	}
}

func TestNoLeadMovesForASmallLoad(t *testing.T) {
	if _, changed := atRest(must.Get(New(addrs(3), 3))).FollowLoad(map[ident.Shard]uint64{1: 40_000, 4: 40_000}); changed {
		t.Error("one did")
	}
}
