package placer

import (
	"context"
	"time"

	"capline/internal/base/collector"
	"capline/internal/base/hugepages"
	"capline/internal/base/processors"
)

// A placer's heap is mostly its connections, and a cycle allocates little, so Go's default of doubling it buys nothing.
// But every collection visits them all, so a small heap has room for a few seconds' garbage.
const leastPercent, mostPercent, leastHeadroom = 35, 200, 48 << 20

// TuneRuntime fits the Go runtime to a placer until ctx ends. It is for a process that does nothing else.
// GOGC and GOMAXPROCS in the environment override it.
func TuneRuntime(ctx context.Context) {
	go collector.Pace(ctx, time.Second/4, func(live, _ uint64) int {
		return int(min(max(100*leastHeadroom/max(live, 1), leastPercent), mostPercent))
	})
	go hugepages.Gather(ctx)
	processors.Fit(ctx)
}
