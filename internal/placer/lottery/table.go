package lottery

import (
	"time"

	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
)

const (
	// widenPerDry makes the search for a machine that can take a last card grow fourfold each round trip.
	widenPerDry = 3
	mostWidened = 1 << 16
	// mostPicks bounds the time of one draw. It is reached only if giant owners are nearly the only ones not dry.
	mostPicks = 512
	// A woken machine is waited for twice the usual reaction, within these bounds.
	leastPatience, mostPatience = 2 * TickEvery, 250 * time.Millisecond
	// longestLull is the longest pause in waking for a shard that offers cards and deals none.
	longestLull = 500 * time.Millisecond
	// flagsLast is how long Spent flags may keep cards undealt before they are all tested again.
	flagsLast = 10 * time.Second
)

// A table is the lottery of one shard.
type table[H any] struct {
	id    ident.Shard
	offer wire.Offer
	// pool holds the parked tickets that are not known to be dry here. Those whose household
	// has been found Spent since are dropped when drawn.
	pool []*Ticket[H]
	// seated counts the cores of the machines that work for this shard.
	seated int

	// generation changes whenever Spent flags may be out of date. It is never zero.
	generation uint32
	anySpent   bool
	// dealing is the last time at which cards were dealt, or there were none.
	dealing Moment

	// awaited counts woken machines that may yet take a card, and sleepers lists them, oldest first.
	awaited  int
	sleepers []sleeper[H]
	// taken counts the cards dealt since the offer was last read, and extra the wakes allowed beyond the cards.
	taken, extra int
	lull         time.Duration
	lullEnds     Moment

	calls map[ident.Enrollment]*call
}

type sleeper[H any] struct {
	ticket *Ticket[H]
	since  Moment
}

// Offer takes a shard's bulletin, and wakes machines for it.
func (l *Lottery[H]) Offer(id ident.Shard, offer wire.Offer, now Moment) {
	slot := grow(&l.tables, id)
	fresh := *slot == nil
	if fresh {
		*slot = &table[H]{id: id}
	}
	at := *slot
	if fresh || offer.Epoch != at.offer.Epoch {
		l.clearFlags(at, fresh, now)
		l.cutRests(at, now)
	}
	if offer.Cards == 0 {
		at.extra = 0
	}
	at.offer, at.taken, at.lull, at.lullEnds = offer, 0, 0, 0
	at.setCalls(offer.Called)
	l.call(at, now)
	l.draw(at, now)
}

// Withdraw records that a shard has no leader to deal its cards.
func (l *Lottery[H]) Withdraw(id ident.Shard, now Moment) {
	if at := l.table(id); at != nil {
		l.Offer(id, wire.Offer{Epoch: at.offer.Epoch}, now)
	}
}

// clearFlags voids the shard's Spent flags, and returns the machines that they kept out to its pool.
func (l *Lottery[H]) clearFlags(at *table[H], fresh bool, now Moment) {
	at.generation++
	if fresh || at.anySpent {
		for _, t := range l.parked {
			if at.eligible(t, now) {
				at.add(t)
			}
		}
	}
	at.anySpent, at.dealing = false, now
}

// doubtFlags makes sure that a wrong flag, whatever its cause, can delay a card but never strand it.
func (l *Lottery[H]) doubtFlags(at *table[H], now Moment) {
	if at.offer.Cards == 0 {
		at.dealing = now
	} else if now-at.dealing > flagsLast {
		l.clearFlags(at, false, now)
	}
}

func (at *table[H]) eligible(t *Ticket[H], now Moment) bool {
	if t.home != nil && *grow(&t.home.spentIn, at.id) == at.generation {
		return false
	}
	return t.place(at.id).restsUntil <= now
}

// admits reports whether a machine that walks in now may expect a card.
func (at *table[H]) admits(t *Ticket[H], now Moment) bool {
	return at.offer.Cards > 0 && len(at.pool) == 0 && now >= at.lullEnds && at.eligible(t, now)
}

func (at *table[H]) add(t *Ticket[H]) {
	if place := t.place(at.id); place.position == 0 {
		at.pool = append(at.pool, t)
		place.position = int32(len(at.pool))
	}
}

func (at *table[H]) remove(t *Ticket[H]) {
	position := t.places[at.id].position
	swapOut(&at.pool, int(position-1)).places[at.id].position = position
	t.places[at.id].position = 0
}

func (at *table[H]) widen(by int) { at.extra = min(at.extra+by, mostWidened) }

func (at *table[H]) dealt(cards int, now Moment) {
	at.taken += cards
	at.extra /= 2
	at.lull, at.dealing = 0, now
}

// foundEmpty pauses the waking until the next offer, or for a time that grows while none comes.
func (at *table[H]) foundEmpty(now Moment) {
	if at.extra = 0; now >= at.lullEnds {
		at.lull = min(max(2*at.lull, TickEvery), longestLull)
		at.lullEnds = now + at.lull
	}
}

// share is how many of the shard's cards still want a machine from this placer.
func (l *Lottery[H]) share(at *table[H]) int {
	return int((min(at.offer.Cards, 1<<30)+l.placers-1)/l.placers) - at.taken - at.awaited
}

// wants reports whether the shard should have another machine woken.
func (l *Lottery[H]) wants(at *table[H], now Moment) bool {
	return at != nil && at.offer.Cards > 0 && len(at.pool) > 0 && now >= at.lullEnds && l.share(at)+at.extra > 0
}

func (l *Lottery[H]) draw(at *table[H], now Moment) {
	for l.wants(at, now) {
		l.drawOne(at, now)
	}
}

// drawAll serves the shards in rotation from a random start, so that none gets all the machines for being first.
func (l *Lottery[H]) drawAll(now Moment) {
	n := len(l.tables)
	for next, unwanted := l.random.IntN(n+1), 0; unwanted < n; next++ {
		if at := l.tables[next%n]; l.wants(at, now) {
			l.drawOne(at, now)
			unwanted = 0
		} else {
			unwanted++
		}
	}
}

func (l *Lottery[H]) drawOne(at *table[H], now Moment) {
	if t := l.pick(at); at.eligible(t, now) {
		l.wakeFor(t, at, now)
	} else {
		at.remove(t)
	}
}

// pick draws from the pool so that each enrollment has one chance, which its parked machines share.
// An owner may enroll any number of machines, so a chance for each would be for sale.
//
// Two ways of sampling by rejection give that same distribution. The first is quick unless most of the pool
// is a few owners', and the second unless most owners are dry.
func (l *Lottery[H]) pick(at *table[H]) (t *Ticket[H]) {
	everyone := l.share(at)+at.extra >= len(at.pool)
	for range mostPicks {
		t = at.pool[l.random.IntN(len(at.pool))]
		if everyone || l.random.IntN(len(t.home.parked)) == 0 {
			break
		}
		home := l.waiting[l.random.IntN(len(l.waiting))]
		if other := home.parked[l.random.IntN(len(home.parked))]; other.place(at.id).position != 0 {
			return other
		}
	}
	return t
}

func (l *Lottery[H]) wakeFor(t *Ticket[H], at *table[H], now Moment) {
	l.unpark(t)
	l.giveTurn(t, at, now)
	l.wake(t.Holder, at.id, false)
}

func (l *Lottery[H]) giveTurn(t *Ticket[H], at *table[H], now Moment) {
	t.turn = turn[H]{at: at, since: now, awaited: true}
	at.awaited++
	at.sleepers = append(at.sleepers, sleeper[H]{t, now})
	l.seat(t, at)
}

func (l *Lottery[H]) endTurn(t *Ticket[H]) {
	if t.turn.awaited {
		t.turn.at.awaited--
	}
	t.turn = turn[H]{}
}

// giveUpOnSleepers stops counting on woken machines that are slow or frozen. They keep their turn while it lasts.
func (l *Lottery[H]) giveUpOnSleepers(at *table[H], now Moment) {
	patience := min(max(2*l.reaction, leastPatience), mostPatience)
	for len(at.sleepers) > 0 && now-at.sleepers[0].since >= patience {
		oldest := at.sleepers[0]
		at.sleepers[0], at.sleepers = sleeper[H]{}, at.sleepers[1:]
		if turn := &oldest.ticket.turn; turn.awaited && turn.at == at && turn.since == oldest.since {
			turn.awaited = false
			at.awaited--
			at.widen(1)
			l.reaction += (patience - l.reaction) / 256 // or a fleet that is far away would never be waited for
		}
	}
}
