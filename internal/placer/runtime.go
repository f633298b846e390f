package placer

import (
	"context"
	"os"
	"runtime/debug"

	"capline/internal/base/processors"
)

// A placer's heap is mostly its connections, and a cycle allocates little, so Go's default of doubling it buys nothing.
const gcPercent = 35

// TuneRuntime fits the Go runtime to a placer until ctx ends. It is for a process that does nothing else.
// GOGC and GOMAXPROCS in the environment override it.
func TuneRuntime(ctx context.Context) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	processors.Fit(ctx)
}
