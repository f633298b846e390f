package gate

import (
	"testing"
	"time"
)

func TestEntriesAreSpacedWidelyOnlyWhenEveryHandInThemWasSlow(t *testing.T) {
	for want, worked := range map[time.Duration][]time.Duration{
		leastSpacing:         {time.Hour, time.Millisecond, time.Hour},
		5 * time.Millisecond: {0, time.Minute, time.Second}, // an ask with no hand behind it says nothing
		mostSpacing:          {time.Hour},
	} {
		var q queue
		for _, w := range worked {
			staged := &batch{turns: make([]turn, 1)}
			staged.noteWork(w)
			q.add(staged)
		}
		b, _ := q.take()
		if got := b.spacing(); got != want {
			t.Errorf("hands of %v are spaced by %v, want %v", worked, got, want)
		}
		if b.reset(); b.spacing() != leastSpacing {
			t.Errorf("a batch that is reused keeps a spacing of %v", b.spacing())
		}
	}
}
