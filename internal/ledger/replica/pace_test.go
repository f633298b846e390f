package replica

import (
	"testing"
	"time"

	"capline/internal/ledger/replica/internal/core"
	"capline/internal/ledger/replica/internal/wire"
)

// A pacedHost ticks as a time.Ticker would.
type pacedHost struct {
	pace
	now, due time.Time
	diskLate bool
	// busy makes the process itself the cause of its freezes.
	busy  bool
	used  time.Duration
	worst wire.Handicap
}

// cycle freezes the host and then runs it, so many times.
func (h *pacedHost) cycle(times int, frozen, running time.Duration) (last wire.Handicap) {
	for range times {
		h.now = h.now.Add(frozen)
		if h.busy {
			h.used += frozen
		}
		end := h.now.Add(running)
		for ; h.due.Before(end); h.due = h.now.Truncate(core.TickInterval).Add(core.TickInterval) {
			if h.due.After(h.now) {
				h.now = h.due
			}
			last = h.tick(beat{h.now, h.now.Sub(h.due), h.used, h.diskLate})
			h.worst = max(h.worst, last)
		}
		h.now = end
	}
	return last
}

func TestAHostIsSlowOnlyIfItLosesMuchTime(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		name            string
		times           int
		frozen, running time.Duration
		diskLate        bool
		behind, slow    bool
	}{
		{"short waits all the time", 1000, 20 * ms, 10 * ms, false, false, false},
		{"hiccups", 100, 300 * ms, 2 * time.Second, false, false, false},
		{"one freeze that costs an election", 1, 750 * ms, time.Second, false, true, false},
		{"one long freeze", 1, time.Hour, 5 * time.Second, false, true, false},
		{"bursts", 2, 2 * time.Second, 30 * time.Second, false, true, true},
		{"two fifths of a processor", 100, 60 * ms, 40 * ms, false, true, true},
		{"a slow disk", 1, 0, 4 * time.Second, true, true, true},
	} {
		start := time.Unix(1e9, 0)
		h := &pacedHost{now: start, due: start, diskLate: c.diskLate}
		h.cycle(c.times, c.frozen, c.running)
		if named := h.slowness(h.now).Span > 0; (h.worst != wire.Well) != c.behind || (h.worst == wire.Slow) != c.slow || named != c.slow {
			t.Errorf("%s: the handicap is %v, and named is %v", c.name, h.worst, named)
		}
		h.diskLate = false
		if h.cycle(1, 0, probation/3) != h.worst {
			t.Errorf("%s is forgiven too soon", c.name)
		}
		if h.cycle(1, 0, probation) != wire.Well || h.slowness(h.now).Span > 0 {
			t.Errorf("%s is never forgiven", c.name)
		}
	}
}

func TestAHostThatIsLateWithItsOwnWorkIsNotSlow(t *testing.T) {
	start := time.Unix(1e9, 0)
	h := &pacedHost{now: start, due: start, busy: true}
	if h.cycle(100, time.Second, 100*time.Millisecond); h.worst != wire.Well {
		t.Errorf("its handicap was %v", h.worst)
	}
}
