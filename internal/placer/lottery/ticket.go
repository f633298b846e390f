package lottery

import (
	"container/heap"

	"capline/internal/proto/ident"
)

// A Ticket is one connection's standing in the lottery. The zero value with a Holder is ready.
type Ticket[H any] struct {
	Holder H

	machine ident.Machine
	// home is nil until the ticket has joined.
	home *household[H]
	// homePosition and memberPosition are its indexes in the household's lists.
	homePosition, memberPosition int
	// idle machines want to be parked, and are once they have joined.
	idle, parked bool
	// seat is the shard that the machine works for, or is on its way to.
	seat *table[H]
	// cores is the size of its seat: how many had work at its last answer.
	cores  int
	turn   turn[H]
	places []place // by shard
}

// A turn is leave to draw at one shard.
type turn[H any] struct {
	at    *table[H]
	since Moment
	// awaited turns count against the shard's cards.
	awaited bool
}

// A place is a ticket's standing at one shard.
type place struct {
	// position is 1 more than the ticket's index in the shard's pool, or 0.
	position int32
	// generation is the shard's at the time of the ticket's last ask.
	generation uint32
	restsUntil Moment
}

func (t *Ticket[H]) place(id ident.Shard) *place { return grow(&t.places, id) }

// A household is the connected machines of one enrollment. They share one limit on reads, so one's Spent holds for all.
type household[H any] struct {
	enrollment      ident.Enrollment
	members, parked []*Ticket[H]
	// position is its index in the lottery's waiting list, while any machine is parked.
	position int
	// spentIn holds, by shard, the generation in which the enrollment was last found Spent.
	spentIn []uint32
}

func (l *Lottery[H]) addToHousehold(t *Ticket[H]) {
	h := t.home
	if len(h.parked) == 0 {
		h.position, l.waiting = len(l.waiting), append(l.waiting, h)
	}
	t.homePosition, h.parked = len(h.parked), append(h.parked, t)
}

func (l *Lottery[H]) removeFromHousehold(t *Ticket[H]) {
	h := t.home
	if swapOut(&h.parked, t.homePosition).homePosition = t.homePosition; len(h.parked) == 0 {
		swapOut(&l.waiting, h.position).position = h.position
	}
}

// swapOut removes an element by moving the last into its place, and returns the one that moved.
func swapOut[T any](list *[]*T, i int) (moved *T) {
	end := len(*list) - 1
	moved = (*list)[end]
	(*list)[i] = moved
	(*list)[end], *list = nil, (*list)[:end]
	return moved
}

// A rest is the time at which a ticket returns to a shard's pool.
type rest[H any] struct {
	until  Moment
	ticket *Ticket[H]
	at     *table[H]
}

// restQueue is a heap of rests, the soonest first.
type restQueue[H any] []rest[H]

func (q restQueue[H]) Len() int           { return len(q) }
func (q restQueue[H]) Less(i, j int) bool { return q[i].until < q[j].until }
func (q restQueue[H]) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *restQueue[H]) Push(x any)        { *q = append(*q, x.(rest[H])) }

func (q *restQueue[H]) Pop() any {
	end := len(*q) - 1
	last := (*q)[end]
	(*q)[end] = rest[H]{}
	*q = (*q)[:end]
	return last
}

// rest keeps a ticket out of a shard's pool for a while. A rest that is under way stands,
// so a machine that keeps asking adds nothing to the queue.
func (l *Lottery[H]) rest(t *Ticket[H], at *table[H], until Moment) {
	if place := t.place(at.id); place.restsUntil == 0 {
		place.restsUntil = until
		heap.Push(&l.resting, rest[H]{until, t, at})
	}
}

// cutRests ends every rest at a shard. Rests are reckoned from the jobs that were on offer,
// and a new job can be over in less than the longest.
func (l *Lottery[H]) cutRests(at *table[H], now Moment) {
	for i := range l.resting {
		if r := &l.resting[i]; r.at == at {
			r.until, r.ticket.place(at.id).restsUntil = now, 0
		}
	}
	heap.Init(&l.resting)
	l.endRests(now)
}

func (l *Lottery[H]) endRests(now Moment) {
	for len(l.resting) > 0 && l.resting[0].until <= now {
		ended := heap.Pop(&l.resting).(rest[H])
		t := ended.ticket
		if place := t.place(ended.at.id); place.restsUntil <= now { // unless a grant ended that rest, and this is another
			place.restsUntil = 0
		}
		if t.parked && ended.at.eligible(t, now) {
			ended.at.add(t)
		}
	}
}
