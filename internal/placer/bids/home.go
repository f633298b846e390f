package bids

import (
	"slices"
	"time"

	"capline/internal/proto/ident"
)

// A machine stays where it holds most work. One that stays sends its results to one place and shares a turn with them,
// so it costs the servers half as much. journal/home.md has the measurements.

const (
	// sharesWithin is how far shards may be from their shares of the fleet before machines are moved.
	sharesWithin = 1.05
	// A shard whose answers are late, and farSlower times slower than another's, gets no newcomers.
	// At two, shards that share one overloaded placer would shut each other by chance.
	farSlower = 4
)

// homeOf returns the shard at which a machine holds most, of those that would keep it, or nil. A tie goes to the last that dealt to it.
// So one that was lent to another shard for a moment comes back.
func (k *Book) homeOf(b *Bidder, now Moment) (home *table) {
	most := 0
	for id := range ident.Shard(len(b.places)) {
		rank := 2 * int(b.places[id].held)
		if id == b.last {
			rank++
		}
		if at := k.table(id); rank > most && k.keeps(at, b, now) {
			home, most = at, rank
		}
	}
	return home
}

// keeps reports whether a machine that works for a shard should go on there. It moves when the shares of the fleet call for it.
func (k *Book) keeps(at *table, b *Bidder, now Moment) bool {
	if at == nil || !k.admits(at, b, now) {
		return false
	}
	seats, weight, least := 0.0, 0.0, at.load()
	for _, other := range k.tables {
		if other == at || other != nil && k.couldTake(other, b, now) {
			seats, weight, least = seats+other.load()*other.weight(), weight+other.weight(), min(least, other.load())
		}
	}
	fair := seats / weight
	return at.load() <= fair || at.load() <= fair*sharesWithin && least*sharesWithin >= fair
}

// couldTake reports whether a machine would get work at a shard if it moved there.
func (k *Book) couldTake(at *table, b *Bidder, now Moment) bool {
	return !at.isShut(now) && at.asked < k.share(at) && at.credit.overdraftLeft(k.baseline.prompt(), now) && !b.place(at.id).resting
}

// awaitHome keeps a bid for a shard that has yet to answer the machine's letter, for as long as an offer may stay there.
// If it went elsewhere meanwhile, a slow shard would deal to ever new machines.
func (k *Book) awaitHome(b *Bidder, home *table, now Moment) {
	b.out, b.outSince, b.awaitsHome = home, now, true
	k.out = append(k.out, sent{b, now})
}

// standAnswered offers the bids whose homes have now answered.
func (k *Book) standAnswered(now Moment) {
	answered := k.answered
	k.answered = nil
	for _, b := range answered {
		k.Stand(b, now)
	}
}

// A pace is how soon a shard answers offers.
type pace struct {
	// answersIn is the mean of its latest verdicts' times, and promptAt when one last came promptly.
	answersIn time.Duration
	promptAt  Moment
	// Until shutUntil it counts as far slower than rival.
	shutUntil Moment
	rival     *table
}

// timeAnswer shuts a shard to further machines if it has answered late, and far later than another that was prompt meanwhile.
// Each would write to it for as long as it held a task, and letters need no credit.
func (k *Book) timeAnswer(at *table, took time.Duration, now Moment) {
	at.answersIn += (took - at.answersIn) / 8
	if took <= k.baseline.prompt() {
		at.promptAt = now
		return
	}
	rival := slices.IndexFunc(k.tables, func(other *table) bool {
		return other != nil && other.offer.Cards > 0 && now-other.promptAt < took && farSlower*other.answersIn < at.answersIn
	})
	if rival >= 0 {
		at.shutUntil, at.rival = now+took, k.tables[rival]
	}
}

// isShut is false once the machines have nowhere better to go, or the shard has nothing on its way that could show how it is doing.
func (at *table) isShut(now Moment) bool {
	return now < at.shutUntil && at.rival.offer.Cards > 0 && at.credit.spent > 0
}
