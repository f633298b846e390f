package ledger

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	leastHeadroom = 256 << 20
	leastPercent  = 25
	mostPercent   = 1600
)

// PaceCollector sets the garbage collector for a ledger's heap, until ctx ends. GOGC in the environment overrides it.
//
// That heap is mostly tables without pointers, which cost nothing to mark, so Go's default of doubling it
// would waste gigabytes to save little. A small heap, on the other hand, would be collected many times a second.
func PaceCollector(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for tick, percent := time.Tick(100*time.Millisecond), 0; ; {
		metrics.Read(live)
		// Setting it stops the world, so small changes are not worth it.
		if wanted := collectorPercent(live[0].Value.Uint64()); wanted < percent*9/10 || wanted > percent*11/10 {
			percent = wanted
			debug.SetGCPercent(percent)
		}
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
	}
}

func collectorPercent(live uint64) int {
	return int(min(max(100*leastHeadroom/max(live, 1), leastPercent), mostPercent))
}
