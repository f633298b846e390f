package bids

import (
	"testing"
	"time"

	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
)

func TestAShareOfLessThanOneCoreIsHadPartOfTheTime(t *testing.T) {
	for _, weights := range [][]float64{{20, 1}, {1, 100}, {1, 1, 1, 1, 1, 1}} {
		w := newWorld()
		w.add(4, 1, each)
		var all float64
		for i, weight := range weights {
			all += weight
			w.Post(ident.Shard(i+1), wire.Offer{Cards: 1 << 20, Weight: weight}, w.now)
		}
		w.run(5 * time.Minute)
		w.rateOver(10 * time.Minute)
		var dealt int
		for _, n := range w.dealt {
			dealt += n
		}
		for i, weight := range weights {
			if part := float64(w.dealt[ident.Shard(i+1)]) / (float64(dealt) * weight / all); part < 0.7 || part > 1.4 {
				t.Errorf("weights of %v gave %v", weights, w.dealt)
				break
			}
		}
	}
}

// The machines at work bid again at once, and alone are more than the one shard can serve.
func TestMachinesThatJoinAnOverloadedShardGetWork(t *testing.T) {
	w := newWorld()
	w.task = TickEvery
	w.serveAt(200, 20*time.Millisecond)
	w.add(1000, 1, each)
	w.Post(1, plenty, w.now)
	w.run(time.Minute)
	w.add(20, 1, func(i int) int { return 2000 + i })
	w.run(5 * time.Minute)
	for i, m := range w.machines {
		if m.offers == 0 {
			t.Fatalf("the bid of machine %d was never offered", i)
		}
	}
}

func TestAMachinesCoresCountOnceAmongTheShardsThatItWorksFor(t *testing.T) {
	k, b := New(), new(Bidder)
	k.Join(b, 1)
	b.Place(&wire.Bid{Cores: 2, Sealed: []byte("bid")})
	for id, held := range map[ident.Shard]uint16{1: 14, 2: 2} {
		k.Post(id, plenty, 0)
		k.Settle(b, id, new(Offer), &wire.Verdict{Cores: held, Sealed: []byte("reply")}, 0)
	}
	if heavy, light := k.table(1).load()-1, k.table(2).load()-1; heavy != 1.75 || light != 0.25 {
		t.Errorf("its two cores count as %v and %v", heavy, light)
	}
	if k.Leave(b); k.table(1).seats != 0 || k.table(2).seats != 0 {
		t.Error("they still count after it has left")
	}
}
