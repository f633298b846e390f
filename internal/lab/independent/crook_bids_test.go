package independent

import (
	"slices"
	"time"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/keys"
	"capline/internal/proto/wire"
)

// serve lets no bid wait. It offers each at once, with its letter or alone, and then asks for another.
func (c *crook) serve(out []byte, from wire.Hello, request wire.Request, listed *[]wire.VerdictPart) []byte {
	var shard ident.Shard
	bid := request.Bid.Sealed
	c.locked(func() {
		if shard = c.shard; len(bid) > 0 {
			c.bids[from.Machine] = append(c.bids[from.Machine], bid)
		}
	})
	for _, letter := range request.Letters {
		f := wire.Forward{Shard: letter.Shard, Letter: letter.Sealed}
		switch {
		case letter.Shard != shard:
		case c.plays("pair a letter with any of its machine's bids", 10):
			f.Bid = lately(c, c.bids, from.Machine)
		case !letter.Alone && c.plays("send a bid with its letter", 2):
			f.Bid, bid = bid, nil
		}
		out = c.answer(out, from, f, listed)
	}
	if len(bid) > 0 && shard != 0 {
		out = c.answer(out, from, wire.Forward{Shard: shard, Bid: bid}, listed)
	}
	for len(request.Bid.Sealed) > 0 && shard != 0 && c.plays("offer a bid again, or an old one, as used up by any amount", 3) {
		f := wire.Forward{Shard: shard, Bid: lately(c, c.bids, from.Machine)}
		c.locked(func() { f.Taken, f.NoFresh = anyTaken(c.dice), c.dice.IntN(4) == 0 })
		out = c.answer(out, from, f, listed)
	}
	if old := lately(c, c.deals, from.Machine); old.Sealed != nil && c.plays("replay a deal to its machine", 40) {
		out = old.Append(out)
	}
	if len(request.Bid.Sealed) > 0 {
		sleep(c.ctx, 50*time.Millisecond)
		out = wire.KindBidAgain.Append(out)
	}
	return out
}

// lately picks one of the last few that a machine has in a list.
func lately[T any](c *crook, lists map[ident.Machine][]T, machine ident.Machine) T {
	var few []T
	c.locked(func() { few = lists[machine][max(0, len(lists[machine])-3):] })
	return anyOf(c, &few)
}

// answer keeps the parts of a verdict on a spent number in listed, since the machine then fetches what it lacks.
func (c *crook) answer(out []byte, from wire.Hello, f wire.Forward, listed *[]wire.VerdictPart) []byte {
	if f.Machine, f.Enrollment = from.Machine, from.Enrollment; f.Shard != 0 {
		c.abuseRequest(f)
	}
	if old := anyOf(c, &c.answers); f.Shard != 0 && len(f.Letter) > 0 && c.plays("acknowledge a letter that it never forwarded", 80) {
		if own := lately(c, c.deals, from.Machine); own.Sealed != nil {
			old.verdict.Sealed = own.Sealed[len(keys.Receipt{}):]
		}
		return (&wire.Answer{Shard: f.Shard, Letter: true, Sealed: old.verdict.Sealed}).Append(out)
	}
	verdict := c.forward(f)
	if len(verdict.Sealed) == 0 && verdict.Status == wire.Answered {
		return out
	}
	answer := wire.Answer{Shard: f.Shard, Status: verdict.Status, Letter: len(f.Letter) > 0, Sealed: verdict.Sealed}
	if deal := answer; verdict.Grants > 0 {
		if deal.Letter { // It can pass for the answer to a bid.
			receipt := keys.ReceiptOf(f.Letter)
			deal.Letter, deal.Sealed = false, slices.Concat(receipt[:], deal.Sealed)
		}
		c.locked(func() { c.deals[from.Machine] = append(c.deals[from.Machine], deal) })
	}
	switch {
	case verdict.Grants == 0:
	case c.plays("hand over another's reply", 40):
		answer.Sealed = anyOf(c, &c.answers).verdict.Sealed
	case c.plays("alter a reply", 40):
		answer.Sealed = c.flipBit(answer.Sealed)
	case c.plays("claim a refusal", 40):
		answer.Status = wire.Refused
	case c.plays("misstate which shard dealt", 40):
		answer.Shard = answer.Shard%2 + 1
	case !answer.Letter && c.plays("keep a deal from its machine", 10):
		return out
	}
	out = answer.Append(out)
	for _, part := range verdict.Parts {
		if *listed = verdict.Parts; verdict.Again {
			break
		}
		for _, group := range part.Groups {
			out = c.deliver(out, from, f.Shard, part, group)
		}
	}
	return out
}

// abuseRequest sends a false copy of a request ahead of the true one. A ledger must refuse it.
func (c *crook) abuseRequest(f wire.Forward) {
	if old := anyOf(c, &c.answers); old.verdict.Sealed != nil && c.plays("replay an old request", 5) {
		c.forward(old.forward)
	}
	if c.plays("say that a machine has gone", 20) {
		for _, l := range c.links {
			l.tell(&wire.Gone{Shard: f.Shard, Machine: f.Machine})
		}
	}
	goat, partner := c.scapegoat.machines[0], c.accomplice.machines[0]
	ask := (&exchange.Request{Seq: 1 << 40, Want: exchange.MaxGrants, Idle: 1, Cores: 1}).Append(nil)
	for trick, falsify := range map[string]func(*wire.Forward){
		"bill another enrollment":        func(f *wire.Forward) { f.Enrollment = goat.Enrollment },
		"bill another machine":           func(f *wire.Forward) { f.Machine, f.Enrollment = goat.Machine, goat.Enrollment },
		"alter a request":                func(f *wire.Forward) { f.Letter, f.Bid = c.flipBit(f.Letter), c.flipBit(f.Bid) },
		"send a letter to another shard": func(f *wire.Forward) { f.Shard, f.Letter = f.Shard%2+1, append(f.Letter, f.Bid...) },
		"put another machine's bid in a request": func(f *wire.Forward) {
			f.Bid = channelOf(goat).SealRequest(nil, wire.AnyShard, ask)
		},
		"bill the accomplice's own request to another": func(f *wire.Forward) {
			f.Machine, f.Enrollment, f.Bid = partner.Machine, goat.Enrollment, channelOf(partner).SealRequest(nil, wire.AnyShard, ask)
		},
		"speak for another with the accomplice's secret": func(f *wire.Forward) {
			f.Machine, f.Enrollment, f.Bid = goat.Machine, goat.Enrollment, channelOf(partner).SealRequest(nil, wire.AnyShard, ask)
		},
	} {
		if falsified := f; c.plays(trick, 20) {
			if falsify(&falsified); c.forward(falsified).Status == wire.Answered {
				c.t.Errorf("a ledger let the placer %s", trick)
			}
		}
	}
}
