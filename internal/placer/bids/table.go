package bids

import (
	"container/heap"
	"math"
	"time"

	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
)

const (
	// A placer offers bids for overOffer times its share of a shard's cards, since other placers may have none to offer.
	// Each that is handed back adds as many, so the search for a machine that may take a last card widens with every round.
	overOffer = 3
	// Bids that a shard keeps handing back come again at about retriesPerSecond, however many they are.
	retriesPerSecond = 1000
	// A bid rests at a shard for as long as the shard says, within these. One whose owner is spent there rests for the longest.
	shortestRest, longestRest = 100 * time.Millisecond, 30 * time.Second
	// A shard that has had one core less than its share for makeUpAfter counts as having one fewer than it has.
	makeUpAfter = 10 * time.Second
)

// A table is one shard's line.
type table struct {
	id    ident.Shard
	offer wire.Offer
	// A bidder that no longer wants anything is dropped from the line when its turn comes.
	line   line
	rests  rests
	credit credit
	pace
	// asked counts the cards for which bids are on their way, and extra those that may be asked for beyond the placer's share.
	asked, extra int
	// seats counts the cores that work for the shard.
	seats float64
	// owed is how far those have been short of its share, from -1 to 1. So a share of less than one core is had part of the time.
	owed float64

	// turns has the end of the last rest of each enrollment that has several machines here.
	turns map[ident.Enrollment]Moment
	// calls has those of the shard's calls that are for a household here.
	calls []*call
}

// Post takes a shard's bulletin.
func (k *Book) Post(id ident.Shard, offer wire.Offer, now Moment) {
	slot := grow(&k.tables, id)
	if *slot == nil {
		*slot = &table{id: id, credit: newCredit()}
		for _, home := range k.households {
			for _, b := range home.members {
				(*slot).enter(b, now)
			}
		}
	}
	at := *slot
	if offer.Epoch != at.offer.Epoch {
		at.endRests(math.MaxInt64, now)
		at.turns = nil
	}
	if offer.Cards == 0 {
		at.extra = 0
	}
	at.offer = offer
	k.setCalls(at)
	k.call(at, now)
	k.Serve(now)
}

// Vacate records that a shard has no leader. The next one knows nothing of why bids were handed back.
func (k *Book) Vacate(id ident.Shard, now Moment) {
	if at := k.table(id); at != nil {
		k.Post(id, wire.Offer{Epoch: ^at.offer.Epoch}, now)
	}
}

// Serve offers the first bid in line to the shard that has least of its share of the fleet, for as long as any takes one.
func (k *Book) Serve(now Moment) {
	k.standAnswered(now)
	for !k.held && !k.backlogged() {
		at := k.neediest(func(at *table) bool {
			return k.wants(at) && at.credit.left() && !at.isShut(now) && at.first(now) != nil
		})
		if at == nil {
			return
		}
		b := at.first(now)
		b.Holder.Forward(k.offer(b, at, false, now))
	}
}

// neediest returns the shard that has least of its share, of those that would take a bid, or nil.
func (k *Book) neediest(takes func(*table) bool) (chosen *table) {
	for _, at := range k.tables {
		if at != nil && (chosen == nil || at.load() < chosen.load()) && takes(at) {
			chosen = at
		}
	}
	return chosen
}

// reckon adds the time since it was last called to what each shard that has cards is owed.
func (k *Book) reckon(now Moment) {
	part := float64(min(now-k.reckonedAt, time.Second)) / float64(makeUpAfter)
	k.reckonedAt = now
	var seats, weight float64
	for _, at := range k.tables {
		if at != nil && at.offer.Cards > 0 {
			seats, weight = seats+at.seats, weight+at.weight()
		}
	}
	for _, at := range k.tables {
		if at != nil && at.offer.Cards > 0 {
			at.owed = min(max(at.owed+part*(seats*at.weight()/weight-at.seats), -1), 1)
		}
	}
}

// share is how many of a shard's cards this placer should find bids for.
func (k *Book) share(at *table) int {
	return overOffer * ((int(min(at.offer.Cards, 1<<24)) + k.placers - 1) / k.placers)
}

func (k *Book) wants(at *table) bool { return at.offer.Cards > 0 && at.asked < k.share(at)+at.extra }

// load is the shard's part of this placer's cores, over its weight.
func (at *table) load() float64 { return (at.seats + float64(1+at.asked) - at.owed) / at.weight() }

// hasJob is false for a shard that has not been heard of.
func (at *table) hasJob() bool {
	return at != nil && (at.offer.Round > 0 || at.offer.Cards > 0 || len(at.calls) > 0)
}

func (at *table) weight() float64 { return max(at.offer.Weight, 1e-6) }

// seat divides a machine's cores among the shards by the work that it holds of each. One task in its queue is not a whole core.
func (k *Book) seat(b *Bidder, id ident.Shard, held uint16) {
	const exact = 1024 // Sums of such fractions are not rounded, so a table's seats do not drift.
	b.place(id).held = held
	all, busy := 0, 1.0
	for _, p := range b.places {
		all += int(p.held)
	}
	if 0 < b.cores && b.cores < all {
		busy = float64(b.cores) / float64(all)
	}
	for shard := range b.places {
		if p := &b.places[shard]; p.held > 0 || p.seats > 0 {
			seats := math.Round(float64(p.held)*busy*exact) / exact
			k.tables[shard].seats += seats - float64(p.seats)
			p.seats = float32(seats)
		}
	}
}

func (at *table) enter(b *Bidder, now Moment) {
	if p := b.place(at.id); !p.inLine && !p.resting {
		p.inLine = true
		at.line.push(b, now)
	}
}

// first returns the first in line whose bid can be offered, or nil.
func (at *table) first(now Moment) *Bidder {
	for at.line.length > 0 {
		queue := at.line.next(at.credit.crowded(now), now)
		b := (*queue)[0].bidder
		p := b.place(at.id)
		if !p.forfeited && b.fresh() > 0 && b.freeFor(at) && !p.resting {
			return b
		}
		at.line.pop(queue)
		p.inLine, p.forfeited = p.forfeited, false
		if p.inLine {
			at.line.push(b, now)
		}
	}
	return nil
}

// learn follows the verdict on an offer.
func (at *table) learn(b *Bidder, o *Offer, verdict *wire.Verdict, bidders int, now Moment) {
	if verdict.Grants > 0 && !verdict.Again {
		b.home.answered(at, now)
	}
	if o.NoFresh || verdict.Again {
		return
	}
	p, until := b.place(at.id), now+min(max(verdict.Rest, shortestRest), longestRest)
	again := p.refused
	p.refused = verdict.Grants == 0
	if !p.refused {
		b.last = at.id
	}
	if verdict.Grants > 0 || verdict.Dry == wire.Empty {
		at.extra /= 2
	} else if verdict.Dry != wire.NotDry {
		at.extra = min(at.extra+overOffer, 1<<16)
	}
	switch {
	case p.resting || verdict.Dry == wire.NotDry && (verdict.Grants > 0 || b.fresh() == 0):
		return
	case o.epoch != at.offer.Epoch: // The rest was reckoned from jobs that have changed since.
		until = now + shortestRest
	case verdict.Dry == wire.Spent:
		until = b.home.nextTurn(at, longestRest, now)
	case verdict.Dry == wire.Earning:
		until = b.home.nextTurn(at, until-now, now)
	case verdict.Dry == wire.Resting && again && p.refused:
		until = max(until, now+min(time.Duration(bidders)*time.Second/retriesPerSecond, longestRest))
	}
	p.resting = true
	heap.Push(&at.rests, resting{until, b})
}

// nextTurn spaces an owner's machines by a gap, since what one of them is told holds for all.
func (h *household) nextTurn(at *table, gap time.Duration, now Moment) Moment {
	if len(h.members) == 1 {
		return now + gap
	}
	if at.turns == nil {
		at.turns = map[ident.Enrollment]Moment{}
	}
	// No more turns lie ahead than there are machines, whatever became of those that had the others.
	at.turns[h.enrollment] = min(max(at.turns[h.enrollment], now)+gap, now+gap*time.Duration(len(h.members)))
	return at.turns[h.enrollment]
}

func (at *table) endRests(by, now Moment) {
	for len(at.rests) > 0 && at.rests[0].until <= by {
		b := heap.Pop(&at.rests).(resting).bidder
		b.place(at.id).resting = false
		if b.fresh() > 0 {
			at.enter(b, now)
		}
	}
}

type resting struct {
	until  Moment
	bidder *Bidder
}

// rests is a heap, the soonest first.
type rests []resting

func (q rests) Len() int           { return len(q) }
func (q rests) Less(i, j int) bool { return q[i].until < q[j].until }
func (q rests) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *rests) Push(x any)        { *q = append(*q, x.(resting)) }

func (q *rests) Pop() any {
	end := len(*q) - 1
	last := (*q)[end]
	(*q)[end], *q = resting{}, (*q)[:end]
	return last
}
