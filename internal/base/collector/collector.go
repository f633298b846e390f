// Package collector paces Go's garbage collector for a heap that is mostly large buffers or tables.
package collector

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// Pace keeps the collector's percentage at what percentFor makes of the live heap, and of its part that has pointers,
// until ctx ends. GOGC in the environment overrides it.
func Pace(ctx context.Context, every time.Duration, percentFor func(live, marked uint64) int) {
	if os.Getenv("GOGC") != "" {
		return
	}
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	var live, marked uint64
	for tick, percent := time.Tick(every), 0; ; {
		// Between collections the second figure counts garbage too.
		metrics.Read(heap)
		if heap[0].Value.Uint64() != live {
			live, marked = heap[0].Value.Uint64(), heap[1].Value.Uint64()
		}
		// Setting it stops the world, so small changes are not worth it.
		if wanted := percentFor(live, marked); wanted < percent*9/10 || wanted > percent*11/10 {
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
