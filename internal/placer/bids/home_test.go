package bids

import (
	"testing"
	"time"

	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
)

// A probe is a machine that notes where its bid goes.
type probe struct {
	Bidder
	offered []ident.Shard
}

func (p *probe) Forward(o Offer) { p.offered = append(p.offered, o.Shard) }
func (p *probe) BidAgain()       {}

// atHome returns a machine that holds most at shard 1 and was last dealt to by shard 2, among others that keep the two even.
func atHome() (*Book, *probe) {
	k, p := New(), new(probe)
	k.Post(1, plenty, 0)
	k.Post(2, plenty, 0)
	hold := func(b *Bidder, id ident.Shard, tasks uint16) {
		k.Settle(b, id, new(Offer), &wire.Verdict{Cores: tasks, Sealed: []byte("reply")}, 0)
	}
	hold(new(Bidder), 1, 1000)
	hold(new(Bidder), 2, 1000)
	p.Holder, p.last = p, 2
	k.Join(&p.Bidder, 1)
	hold(&p.Bidder, 1, 3)
	hold(&p.Bidder, 2, 1)
	p.Place(&wire.Bid{Want: 1, Idle: 1, Cores: 8, Sealed: []byte("bid")})
	return k, p
}

func TestABidGoesWhereItsMachineHoldsMost(t *testing.T) {
	k, p := atHome()
	if o := k.Accompany(&p.Bidder, 2, 0); o.Made() {
		t.Error("it goes with a letter to the shard that it was lent to")
	}
	if k.Stand(&p.Bidder, 0); len(p.offered) != 1 || p.offered[0] != 1 {
		t.Errorf("it goes to %v", p.offered)
	}
}

func TestABidWaitsForItsHomesAnswerButNotForEver(t *testing.T) {
	for answers, want := range map[bool]ident.Shard{true: 1, false: 2} {
		k, p := atHome()
		p.Occupy(1)
		k.Stand(&p.Bidder, 0)
		if k.Tick(strandedAfter - TickEvery); len(p.offered) > 0 {
			t.Fatalf("while its home has a letter, it goes to %v", p.offered)
		}
		if answers {
			k.Settle(&p.Bidder, 1, new(Offer), &wire.Verdict{Cores: 3, Sealed: []byte("reply")}, strandedAfter-TickEvery)
		}
		if k.Tick(strandedAfter); len(p.offered) != 1 || p.offered[0] != want {
			t.Errorf("with an answer %t, it goes to %v", answers, p.offered)
		}
	}
}

func TestAShardGetsNoNewcomersOnlyWhileItIsFarSlowerThanOneThatDeals(t *testing.T) {
	const late = 4 * time.Second
	for name, c := range map[string]struct {
		// other is how long shard 1 takes to answer, or zero if it has yet to.
		other, after     time.Duration
		dealtOut, isIdle bool
		shut             bool
	}{
		"beside a quick one":                  {other: late / 100, shut: true},
		"beside one nearly as slow":           {other: late / 2},
		"beside one that has not answered":    {},
		"once it has had its rest":            {other: late / 100, after: late},
		"once the quick one has no cards":     {other: late / 100, dealtOut: true},
		"once it has nothing more on its way": {other: late / 100, isIdle: true},
	} {
		k, p := atHome()
		ask := func(id ident.Shard, at Moment) (*Bidder, Offer) {
			b := new(Bidder)
			k.Join(b, 2)
			return b, k.offer(b, k.table(id), true, at)
		}
		answer := func(id ident.Shard, took time.Duration) {
			b, o := ask(id, late-took)
			k.Settle(b, id, &o, new(wire.Verdict), late)
			k.Release(&o)
		}
		if c.other > 0 {
			answer(1, c.other)
		}
		answer(2, late)
		if !c.isIdle {
			ask(2, late)
		}
		if c.dealtOut {
			k.Post(1, wire.Offer{}, late)
		}
		k.Post(2, wire.Offer{Cards: 1 << 20, Weight: 10}, late) // So it is far under its share.
		p.last, p.atWork = 1, true
		if k.Stand(&p.Bidder, late+c.after); len(p.offered) != 1 || (p.offered[0] == 1) != c.shut {
			t.Errorf("%s, a bid goes to %v", name, p.offered)
		}
	}
}
