package placer

import (
	"slices"
	"strings"
	"testing"

	"capline/internal/placer/bids"
	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
)

// writesAfter sends a letter to each of two shards, of which the first deals. It returns the steps after which the machine is written to.
func writesAfter(t *testing.T, crowded bool, steps string) (written []string) {
	p := new(placer)
	p.board = newSwitchboard(p)
	b, s := p.board, &session{placer: p}
	b.sessions.notice.Crowded, s.bidder.Holder = crowded, s
	s.proven.Store(true)
	b.book.Join(&s.bidder, 1)
	b.book.Post(1, wire.Offer{Cards: 100, Weight: 1}, 0)
	sealed := []byte("sealed")
	if err := b.submit(s, &wire.Request{Letters: []wire.Letter{{Shard: 1, Sealed: sealed}, {Shard: 2, Sealed: sealed}}, Bid: wire.Bid{Want: 1, Sealed: sealed}}, 0); err != nil {
		t.Fatal(err)
	}
	answer := func(shard ident.Shard, grants uint8) delivery {
		asked := s.open[slices.IndexFunc(s.open, func(r *request) bool { return r.shard == shard })]
		deliveries := []delivery{{verdict: wire.Verdict{ID: asked.id, Status: wire.Answered, Grants: grants, Used: grants, Sealed: sealed}}}
		b.settle(nil, deliveries, 0)
		return deliveries[0]
	}
	var offer bids.Offer
	for step := range strings.FieldsSeq(steps) {
		var writes bool
		switch step {
		case "deal":
			d := answer(1, 1)
			offer, writes = d.offer, d.due
		case "answer":
			writes = answer(2, 0).due
		case "input":
			writes = !b.delivered(s, &offer)
		}
		if writes {
			written = append(written, step)
		}
	}
	return written
}

func TestAllThatComesOfARequestSharesAWrite(t *testing.T) {
	for _, c := range []struct {
		crowded     bool
		steps, want string
	}{
		{false, "answer deal input", "input"},
		{false, "deal answer input", "input"},
		{false, "deal input answer", "input answer"}, // A core may be waiting, and the placer has time.
		{true, "answer deal input", "input"},
		{true, "deal answer input", "input"},
		{true, "deal input answer", "answer"},
	} {
		if got := strings.Join(writesAfter(t, c.crowded, c.steps), " "); got != c.want {
			t.Errorf("crowded %v, %q: written after %q, want %q", c.crowded, c.steps, got, c.want)
		}
	}
}
