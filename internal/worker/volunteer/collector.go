package volunteer

import (
	"context"
	"time"

	"capline/internal/base/collector"
)

// garbageRoom is the most garbage that a worker keeps. No account of its memory knows of that.
const garbageRoom = 16 << 20

// PaceCollector is for a process that is a worker and nothing else, and returns when ctx ends. By default Go would let
// garbage grow to the size of the modules that are kept, in memory that sandboxes count on.
func PaceCollector(ctx context.Context) { collector.Pace(ctx, time.Second, collectorPercent) }

func collectorPercent(live, _ uint64) int { return int(min(max(100*garbageRoom/max(live, 1), 1), 100)) }
