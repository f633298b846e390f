package placer

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"time"
)

const (
	// A placer's heap is mostly its connections, and a cycle allocates little, so Go's default of doubling it buys nothing.
	gcPercent = 35

	leastProcessors = 2
	sampleEvery     = 50 * time.Millisecond
	// Processors double when they are busier than growAbove, and fall by a third after calmSamples under shrinkBelow.
	growAbove, shrinkBelow = 0.8, 0.45
	calmSamples            = 4
)

// TuneRuntime fits the Go runtime to a placer until ctx ends. It is for a process that does nothing else.
// GOGC and GOMAXPROCS in the environment override it.
//
// A request is a few microseconds of work. With processors to spare, the scheduler wakes a thread for each,
// and that costs more than the request. So the placer runs on as few as it can keep busy.
func TuneRuntime(ctx context.Context) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	if os.Getenv("GOMAXPROCS") != "" {
		return
	}
	most, then := runtime.GOMAXPROCS(0), time.Now()
	before, measurable := cpuTime()
	for tick, processors, calm := time.Tick(sampleEvery), most, 0; measurable; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		used, _ := cpuTime()
		busy := float64(used-before) / float64(time.Since(then)) / float64(processors)
		before, then = used, time.Now()
		switch calm++; {
		case busy > growAbove:
			processors, calm = 2*processors, 0
		case busy > shrinkBelow:
			calm = 0
		case calm >= calmSamples:
			processors, calm = processors*2/3, 0
		}
		processors = min(most, max(leastProcessors, processors))
		runtime.GOMAXPROCS(processors)
	}
}
