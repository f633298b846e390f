package placer

import (
	"slices"
	"testing"

	"capline/internal/placer/bids"
	"capline/internal/placer/poll"
	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
)

func TestASlowShardCrowdsAPlacerOnlyForItsOwnMachines(t *testing.T) {
	for name, c := range map[string]struct {
		slow []ident.Shard
		// crowded has the shards whose machines are told so.
		crowded []ident.Shard
	}{
		"none":          {nil, nil},
		"one of three":  {[]ident.Shard{2}, []ident.Shard{2}},
		"two of three":  {[]ident.Shard{1, 2}, []ident.Shard{1, 2, 3}},
		"the directory": {[]ident.Shard{0}, []ident.Shard{1, 2, 3}},
	} {
		p := &placer{poller: new(poll.Poller)}
		p.board = newSwitchboard(p)
		b, machines := p.board, map[ident.Shard]*session{}
		for shard := ident.Shard(1); shard <= 3; shard++ {
			s := &session{placer: p}
			b.router.route(shard)
			b.book.Post(shard, wire.Offer{Cards: 100, Weight: 1}, 0)
			b.book.Settle(&s.bidder, shard, new(bids.Offer), &wire.Verdict{Cores: 1, Sealed: []byte("reply")}, 0)
			machines[shard] = s
		}
		for _, shard := range c.slow {
			b.router.route(shard).noteAnswer(lateAnswer, 0)
		}
		b.tick(0)
		for shard, s := range machines {
			notice := b.sessions.noticeFor(s)
			if want := slices.Contains(c.crowded, shard); notice.Crowded != want || notice.Quiet != quietFor(0, want) {
				t.Errorf("with %s slow, a machine of shard %d is told %+v", name, shard, notice)
			}
		}
		if forAll := len(c.crowded) == 3; p.fitness.crowded(0) != forAll {
			t.Errorf("with %s slow, it is not %t that the placer turns newcomers away", name, forAll)
		}
		b.tick(crowdedFor)
		if b.sessions.noticeFor(machines[2]).Crowded || p.fitness.crowded(crowdedFor) {
			t.Errorf("with %s slow, the crowding does not pass", name)
		}
	}
}
