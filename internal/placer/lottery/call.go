package lottery

import (
	"time"

	"capline/internal/proto/ident"
)

// An enrollment that is called in vain is called again after a gap that doubles between these. Before that, up to
// quickCalls of its machines are told in quick succession, since the shard may want one that is large or fast.
const (
	shortestCallGap, longestCallGap = 200 * time.Millisecond, 2 * time.Second
	quickCalls, quickestCallGap     = 32, 3 * TickEvery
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
		if c.made++; c.made < min(2*len(home.members)-1, quickCalls) {
			c.due = now + max(shortestCallGap/time.Duration(len(home.members)), quickestCallGap)
		} else {
			c.gap = min(max(2*c.gap, shortestCallGap), longestCallGap)
			c.due = now + c.gap
		}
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

// Called reports whether a shard has chosen a machine's enrollment for a task. Any of its machines may ask for that task
// at any time, since the shard's lot has decided who gets it.
func (l *Lottery[H]) Called(t *Ticket[H], id ident.Shard) bool {
	at := l.table(id)
	return at != nil && t.home != nil && at.calls[t.home.enrollment] != nil
}

// answered starts an enrollment's calls afresh, for any further task. It leaves time for the offer to drop the enrollment.
func (l *Lottery[H]) answered(at *table[H], enrollment ident.Enrollment, now Moment) {
	if c := at.calls[enrollment]; c != nil {
		*c = call{due: now + max(l.reaction, quickestCallGap)}
	}
}
