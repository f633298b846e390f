package supply

import (
	"sync/atomic"
	"time"
)

const (
	// stripePacks is how many packs in a row have one keeper. Longer stripes put fewer requests in a hand,
	// and shorter ones spread a large job more evenly.
	stripePacks = 64
	// A stripe whose keeper was late, or lent nothing, is read from the store for a time that doubles between these.
	shortestBreak, longestBreak = 5 * time.Second, 160 * time.Second
)

// A stripe is a run of packs that have one keeper.
type stripe struct {
	number int
	// lastBreak is the latest time in which it was not borrowed.
	lastBreak atomic.Pointer[spell]
}

type spell struct {
	start  time.Time
	length time.Duration
}

func (s *spell) includes(now time.Time) bool { return s != nil && now.Sub(s.start) < s.length }

func (t *stripe) isGivenUp(now time.Time) bool { return t.lastBreak.Load().includes(now) }

// giveUp starts a break. The loans that fail during one were asked for before it, and do not lengthen it.
// A keeper that has lent for as long as the longest break starts afresh.
func (t *stripe) giveUp(now time.Time) {
	if last := t.lastBreak.Load(); last == nil || now.Sub(last.start) >= last.length+longestBreak {
		t.lastBreak.CompareAndSwap(last, &spell{now, shortestBreak})
	} else if !last.includes(now) {
		t.lastBreak.CompareAndSwap(last, &spell{now, min(2*last.length, longestBreak)})
	}
}
