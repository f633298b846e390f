package ledger

import (
	"context"
	"math"
	"runtime/debug"
	"time"

	"capline/internal/base/collector"
	"capline/internal/base/hostmemory"
)

const (
	leastHeadroom = 256 << 20
	leastPercent  = 5
	mostPercent   = 1600
)

// usableMemory is GOMEMLIMIT if that is set, and otherwise nine tenths of what the machine or the ledger's cgroup has.
func usableMemory() int64 {
	if limit := debug.SetMemoryLimit(-1); limit != math.MaxInt64 {
		return limit
	}
	return hostmemory.Usable()
}

// PaceCollector sets the garbage collector for a ledger's heap, until ctx ends. GOGC in the environment overrides it.
//
// That heap is mostly tables without pointers, which cost nothing to mark, so Go's default of doubling it
// would waste gigabytes to save little. So it doubles only the part that has pointers. A small heap, on the other hand, would be collected many times a second.
// Only near the end of its memory does a ledger collect more often, so that garbage cannot get it killed.
func PaceCollector(ctx context.Context) {
	debug.SetMemoryLimit(usableMemory())
	collector.Pace(ctx, 100*time.Millisecond, collectorPercent)
}

func collectorPercent(live, marked uint64) int {
	percent := math.Ceil(100 * float64(max(leastHeadroom, marked)) / float64(max(live, 1)))
	return int(min(max(percent, leastPercent), mostPercent))
}
