package clock

import (
	"strings"
	"testing"
	"time"

	"capline/internal/proto/layout"
)

const month = 30 * 24 * time.Hour

func TestOneWrongClockNeverMakesAnythingSeemOlder(t *testing.T) {
	for _, off := range []time.Duration{month, -month} {
		for wrong := layout.NodeID(1); wrong <= 5; wrong++ {
			read := func(node layout.NodeID) time.Time {
				if node == wrong {
					return time.Now().Add(off)
				}
				return time.Now()
			}
			c := New(func() time.Time { return read(1) })
			if _, agreed := c.Now(); agreed {
				t.Fatal("a ledger takes its own word")
			}
			for peer := layout.NodeID(2); peer <= 5; peer++ {
				c.Hear(peer, read(peer))
				if now, agreed := c.Now(); !agreed || time.Until(now.Earliest) > time.Minute || time.Since(now.Latest) > time.Minute {
					t.Errorf("with ledger %d off by %v, %d clocks give %v", wrong, off, peer, now)
				}
				if problem := c.Problem(); (problem != "") != (wrong == 1 && peer > 2) || problem != "" && strings.Contains(problem, "ahead") != (off > 0) {
					t.Errorf("with ledger %d off by %v, and %d clocks, ledger 1 says %q", wrong, off, peer, problem)
				}
			}
		}
	}
}
