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

// rest follows a load until nothing moves. No lead is handed over meanwhile, as when the heirs are on probation.
func rest(t *testing.T, l Layout, load map[ident.Shard]uint64) (led map[NodeID]uint64, _ Layout) {
	t.Helper()
	h := atRest(l)
	for moves, changed := 0, true; changed; moves++ {
		if h.Layout, changed = h.FollowLoad(load); moves > len(l.Groups) {
			t.Fatal("the leads never rest")
		}
	}
	led = map[NodeID]uint64{}
	for id, groups := range load {
		led[h.Layout.Groups[id].Members[0]] += groups
	}
	return led, h.Layout
}

func TestAHandoverCountsFromWhenItIsOrdered(t *testing.T) {
	led, _ := rest(t, must.Get(Spread(addrs(3), 3, 9)), map[ident.Shard]uint64{1: 1e6, 4: 1e6, 7: 1e6})
	if len(led) != 3 {
		t.Errorf("the ledgers are to lead %v", led)
	}
}

func TestTheLeaderOfAGiantIsRelievedOfItsOtherShards(t *testing.T) {
	led, _ := rest(t, must.Get(Spread(addrs(3), 3, 9)), map[ident.Shard]uint64{1: 10e6, 4: 1e6, 7: 1e6, 2: 2e6, 3: 2e6})
	if led[2] != 10e6 {
		t.Errorf("the ledgers are to lead %v", led)
	}
}

func TestTheDirectoryWeighsOnItsLeaderAndStaysThere(t *testing.T) {
	_, l := rest(t, must.Get(New(addrs(3), 3)), map[ident.Shard]uint64{Directory: DirectoryLoad(974_837), 3: 1e6})
	if directory, shard := l.Groups[Directory].Members[0], l.Groups[3].Members[0]; directory != 1 || shard == 1 {
		t.Errorf("ledger %d is to lead the directory, and %d the shard", directory, shard)
	}
}

func TestALaggardIsHandedNoLead(t *testing.T) {
	h, load := atRest(must.Get(New(addrs(3), 3))), map[ident.Shard]uint64{1: 400_000, 4: 400_000}
	heirs := h.Layout.Groups[1].Members[1:]
	for i, laggard := range heirs {
		next, changed := h.FollowLoad(load, laggard)
		if leaders := []NodeID{next.Groups[1].Members[0], next.Groups[4].Members[0]}; !changed || leaders[0] != heirs[1-i] && leaders[1] != heirs[1-i] {
			t.Errorf("while ledger %d lags, the leaders are %v", laggard, leaders)
		}
	}
	if _, changed := h.FollowLoad(load, heirs...); changed {
		t.Error("a lead moved though both others lag")
	}
}
