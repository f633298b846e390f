// Package lottery decides whose turn it is to draw, and at which shard.
//
// Machines with an idle core are parked. While a shard has cards, parked machines that may be able to take them are woken
// at random, with one chance for each enrollment. A machine that walks in unbidden, or tops up the work that it holds,
// draws only if none is left waiting.
// So asking often, at a chosen moment or from many machines buys no better chance at any card.
//
// The package has no I/O, clock or lock. Its caller serialises all calls and passes the time.
package lottery

import (
	"math/rand/v2"
	"time"

	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
)

// A Moment is a reading of a monotonic clock.
type Moment = time.Duration

const (
	// TickEvery is how often the caller should call Tick.
	TickEvery = 10 * time.Millisecond
	// turnLasts is how long a woken machine has to ask. It is short, so that a turn cannot be saved for a better deck.
	turnLasts = time.Second
	// A rest is clamped to these. The ledger keeps a longer one, and will say so again.
	shortestRest, longestRest = TickEvery, time.Minute
	// declinedRest keeps a machine that a shard will deal no more to from being woken at once. It may still ask as it reports.
	declinedRest = 2 * time.Second
)

// A Lottery holds one placer's machines. H is the caller's handle for a machine's connection.
type Lottery[H any] struct {
	random  *rand.Rand
	wake    func(holder H, at ident.Shard, called bool)
	placers uint64
	// tables is indexed by shard, and holds nil for a shard that has made no offer.
	tables     []*table[H]
	households map[ident.Enrollment]*household[H]
	// waiting lists the households that have a machine parked.
	waiting []*household[H]
	// parked holds one ticket a machine, however many connections it opens.
	parked  map[ident.Machine]*Ticket[H]
	resting restQueue[H]
	// reaction is a running mean of the time from a wake to its answer.
	reaction time.Duration
}

// New returns a Lottery that calls wake, from within its own methods, for each machine whose turn has come or that is called.
func New[H any](random *rand.Rand, wake func(holder H, at ident.Shard, called bool)) *Lottery[H] {
	return &Lottery[H]{
		random: random, wake: wake, placers: 1,
		households: map[ident.Enrollment]*household[H]{}, parked: map[ident.Machine]*Ticket[H]{},
	}
}

// Parked is how many machines are waiting.
func (l *Lottery[H]) Parked() int { return len(l.parked) }

// SetPlacers says how many placers share the shards' cards.
func (l *Lottery[H]) SetPlacers(n int) { l.placers = uint64(max(n, 1)) }

// Join admits a ticket whose numbers the ledger has proved. Until then it is never woken.
func (l *Lottery[H]) Join(t *Ticket[H], machine ident.Machine, enrollment ident.Enrollment, now Moment) {
	home := l.households[enrollment]
	if home == nil {
		home = &household[H]{enrollment: enrollment}
		l.households[enrollment] = home
	}
	t.memberPosition, home.members = len(home.members), append(home.members, t)
	t.machine, t.home = machine, home
	if t.idle {
		l.Park(t, now)
	}
}

// Leave forgets a ticket whose connection has closed.
func (l *Lottery[H]) Leave(t *Ticket[H]) {
	l.unpark(t)
	l.endTurn(t)
	l.seat(t, nil)
	if t.home != nil {
		if swapOut(&t.home.members, t.memberPosition).memberPosition = t.memberPosition; len(t.home.members) == 0 {
			delete(l.households, t.home.enrollment)
		}
	}
	*t = Ticket[H]{}
}

// Ask reports whether a machine's request to a shard may draw, and if so whether the shard is likely to deal.
// The caller must follow it with Settle.
func (l *Lottery[H]) Ask(t *Ticket[H], id ident.Shard, now Moment) (mayDraw, promising bool) {
	l.unpark(t)
	at := l.table(id)
	if at == nil {
		return false, false
	}
	t.place(id).generation = at.generation
	if t.turn.at == at && now < t.turn.since+turnLasts {
		return true, at.offer.Cards > 0
	}
	l.endTurn(t)
	if len(at.pool) > 0 || l.shouldMove(t, at, now) {
		return false, false
	}
	return true, at.admits(t, now)
}

// An Outcome is what a placer can see of an ask and its answer. The zero Outcome is an idle machine's ask that did not draw.
type Outcome struct {
	// Busy machines asked only for work to hold ahead.
	Busy bool
	// Drew is what Ask said. Aside is set in place of Ask for a busy machine that only answers a call.
	Drew, Aside bool
	// Again is set if the shard answered a repeat, which says nothing of its cards.
	Again bool
	// Cores is how many of the machine's cores have work, with its Grants.
	Grants, Cores int
	Dry           wire.Dry
	Rest          time.Duration
}

func (o Outcome) rest() time.Duration { return min(max(o.Rest, shortestRest), longestRest) }

// declined reports that the shard may have cards, and thinks that the machine holds enough.
func (o Outcome) declined() bool { return o.Drew && o.Grants == 0 && o.Dry == wire.NotDry }

// Settle records the outcome of an ask. A machine that got nothing may be sent to the shard returned.
// Otherwise it is parked, unless it is busy.
func (l *Lottery[H]) Settle(t *Ticket[H], id ident.Shard, outcome Outcome, now Moment) (next ident.Shard) {
	at := l.table(id)
	if at != nil && t.home != nil && !outcome.Again {
		l.learn(t, at, outcome, now)
	}
	if outcome.Aside {
		return 0 // it goes on working where it was
	}
	l.endTurn(t)
	if outcome.Again || outcome.Grants > 0 || outcome.Busy && outcome.declined() && at != nil && at.admits(t, now) {
		l.unpark(t)
		l.seat(t, nil)
		t.cores = outcome.Cores
		l.seat(t, at)
		l.draw(at, now)
		return 0
	}
	l.seat(t, nil)
	l.draw(at, now)
	if to := l.destination(t, now); to != nil {
		l.unpark(t)
		l.giveTurn(t, to, now)
		return to.id
	}
	if !outcome.Busy {
		l.Park(t, now)
	}
	return 0
}

// learn notes who is dry, and adjusts how many machines the shard's cards are offered to.
func (l *Lottery[H]) learn(t *Ticket[H], at *table[H], outcome Outcome, now Moment) {
	woken := t.turn.at == at && t.turn.awaited
	if woken {
		l.reaction += (now - t.turn.since - l.reaction) / 16
	}
	switch {
	case outcome.Grants > 0:
		at.dealt(outcome.Grants, now)
		l.answered(at, t.home.enrollment, now)
		if t.place(at.id).restsUntil = 0; outcome.Dry == wire.Resting { // it got less than its idle cores could start
			l.rest(t, at, now+outcome.rest())
		}
		return
	case outcome.Dry == wire.Empty:
		at.foundEmpty(now)
		return
	case outcome.Dry == wire.Spent:
		// The flag names the offer that was known when the ask left. If a newer one has come since, it is void already.
		*grow(&t.home.spentIn, at.id) = t.place(at.id).generation
		at.anySpent = true
	case outcome.Dry == wire.Resting:
		l.rest(t, at, now+outcome.rest())
	case outcome.declined() && !outcome.Busy:
		l.rest(t, at, now+declinedRest)
	default:
		return
	}
	if woken {
		at.widen(widenPerDry)
	}
}

// Park enters a machine with an idle core in the lottery of every shard where it is not known to be dry.
func (l *Lottery[H]) Park(t *Ticket[H], now Moment) {
	if t.parked {
		return
	}
	l.endTurn(t)
	l.seat(t, nil)
	if t.idle = true; t.home == nil {
		return
	}
	if twin := l.parked[t.machine]; twin != nil {
		l.unpark(twin)
	}
	t.parked, l.parked[t.machine] = true, t
	l.addToHousehold(t)
	for _, at := range l.tables {
		if at != nil && at.eligible(t, now) {
			at.add(t)
		}
	}
	l.drawAll(now)
}

func (l *Lottery[H]) unpark(t *Ticket[H]) {
	if t.idle = false; !t.parked {
		return
	}
	t.parked = false
	delete(l.parked, t.machine)
	l.removeFromHousehold(t)
	for id := range t.places {
		if t.places[id].position != 0 {
			l.tables[id].remove(t)
		}
	}
}

// Tick lets rests end, and wakes others in place of machines that did not answer.
func (l *Lottery[H]) Tick(now Moment) {
	l.endRests(now)
	for _, at := range l.tables {
		if at != nil {
			at.taken = 0
			l.giveUpOnSleepers(at, now)
			l.doubtFlags(at, now)
			l.call(at, now)
		}
	}
	l.drawAll(now)
}

func (l *Lottery[H]) table(id ident.Shard) *table[H] {
	if int(id) < len(l.tables) {
		return l.tables[id]
	}
	return nil
}

// grow returns a shard's element of a list, which it lengthens as needed.
func grow[T any](list *[]T, id ident.Shard) *T {
	if missing := int(id) + 1 - len(*list); missing > 0 {
		*list = append(*list, make([]T, missing)...)
	}
	return &(*list)[id]
}
