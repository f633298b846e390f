package supply

import (
	"sync/atomic"
	"time"
)

// The packs of a keeper that was late, or lent nothing, are read from the store for a time that doubles between these.
const shortestBreak, longestBreak = 5 * time.Second, 160 * time.Second

// breaks are the times in which one keeper is not asked for one job's records.
type breaks struct{ last atomic.Pointer[spell] }

type spell struct {
	start  time.Time
	length time.Duration
}

func (in *input) breaksOf(keeper Keeper) *breaks {
	known, ok := in.breaks.Load(keeper)
	if !ok {
		known, _ = in.breaks.LoadOrStore(keeper, new(breaks))
	}
	return known.(*breaks)
}

func (b *breaks) includes(now time.Time) bool {
	last := b.last.Load()
	return last != nil && now.Sub(last.start) < last.length
}

// start begins a break. The loans that fail during one were asked for before it, and do not lengthen it.
// A keeper that has lent for as long as the longest break starts afresh.
func (b *breaks) start(now time.Time) {
	if last := b.last.Load(); last == nil || now.Sub(last.start) >= last.length+longestBreak {
		b.last.CompareAndSwap(last, &spell{now, shortestBreak})
	} else if now.Sub(last.start) >= last.length {
		b.last.CompareAndSwap(last, &spell{now, min(2*last.length, longestBreak)})
	}
}
