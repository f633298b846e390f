package lottery

import (
	"time"

	"capline/internal/proto/ident"
)

const (
	// An enrollment that is called in vain is called again after a gap that doubles between these.
	shortestCallGap, longestCallGap = 200 * time.Millisecond, 2 * time.Second
	// callLasts is how long a called machine has to ask. It may first have to wait for the answer to another request.
	callLasts = 5 * time.Second
)

// A call paces the waking of one enrollment that a shard has chosen for a task.
type call struct {
	due Moment
	gap time.Duration
	// made counts the machines that have been told, going round from first, and among those that were chosen among all.
	first, made, among int
}

func (at *table[H]) setCalls(called []ident.Enrollment) {
	previous := at.calls
	if at.calls = nil; len(called) == 0 {
		return
	}
	at.calls = make(map[ident.Enrollment]*call, len(called))
	for _, enrollment := range called {
		if at.calls[enrollment] = previous[enrollment]; at.calls[enrollment] == nil {
			at.calls[enrollment] = new(call)
		}
	}
}

// call tells one machine of each called enrollment to ask.
func (l *Lottery[H]) call(at *table[H], now Moment) {
	for _, enrollment := range at.offer.Called {
		c, home := at.calls[enrollment], l.households[enrollment]
		if c.due > now || home == nil {
			continue
		}
		if c.made == 0 {
			c.first = l.random.IntN(1 << 30)
		}
		t := home.toCall(c)
		c.made, c.gap = c.made+1, min(max(2*c.gap, shortestCallGap), longestCallGap)
		c.due, t.place(at.id).calledUntil = now+c.gap, now+callLasts
		l.unpark(t)
		l.wake(t.Holder, at.id, true)
	}
}

// toCall prefers an idle machine. Every second try after the first two is among all, since the idle ones may be frozen or too small.
func (h *household[H]) toCall(c *call) *Ticket[H] {
	if len(h.parked) > 0 && (c.made < 2 || c.made%2 == 1) {
		return h.parked[(c.first+(c.made+1)/2)%len(h.parked)]
	}
	c.among++
	return h.members[(c.first+c.among)%len(h.members)]
}

// AnswerCall reports whether a machine was called to a shard, and so may draw there once, whoever else is waiting.
// It stands in for Ask.
func (l *Lottery[H]) AnswerCall(t *Ticket[H], id ident.Shard, now Moment) (called bool) {
	at := l.table(id)
	if at == nil || now >= t.place(id).calledUntil {
		return false
	}
	l.unpark(t)
	t.place(id).calledUntil, t.place(id).generation = 0, at.generation
	return true
}
