package placer

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"time"
)

const (
	// A placer's heap is mostly its connections, and a cycle allocates little, so Go's default of doubling it buys nothing.
	gcPercent = 35

	leastProcessors = 2
	sampleEvery     = 50 * time.Millisecond
	// Processors double when a tenth of goroutines wait longer than slowWait to run, and
	// fall by a quarter after calmSamples in a row in which fewer than that waited quickWait.
	slowWait, quickWait = 4 * time.Millisecond, 2 * time.Millisecond
	calmSamples         = 10
)

// TuneRuntime fits the Go runtime to a placer until ctx ends. It is for a process that does nothing else.
// GOGC and GOMAXPROCS in the environment override it.
//
// A request is a few microseconds of work. With processors to spare, the scheduler wakes a thread for each,
// and that costs more than the request. So the placer runs on as few as keep goroutines from queueing.
func TuneRuntime(ctx context.Context) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	if os.Getenv("GOMAXPROCS") != "" {
		return
	}
	var waits waitSampler
	most := runtime.GOMAXPROCS(0)
	for tick, processors, calm := time.Tick(sampleEvery), most, 0; ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		switch wait := waits.ninetieth(); {
		case wait > slowWait:
			processors, calm = 2*processors, 0
		case wait > quickWait:
			calm = 0
		case calm < calmSamples:
			calm++
		default:
			processors, calm = processors*3/4, 0
		}
		processors = min(most, max(leastProcessors, processors))
		runtime.GOMAXPROCS(processors)
	}
}

// A waitSampler reads how long goroutines have lately waited for a processor.
type waitSampler struct{ before []uint64 }

// ninetieth is a lower bound on the 90th percentile since the last call.
func (w *waitSampler) ninetieth() time.Duration {
	sample := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	metrics.Read(sample)
	histogram := sample[0].Value.Float64Histogram()
	counts := slices.Clone(histogram.Counts)
	var total uint64
	for i := range counts {
		if w.before != nil {
			counts[i] -= w.before[i]
		}
		total += counts[i]
	}
	w.before = histogram.Counts
	var slower uint64
	for i, count := range slices.Backward(counts) {
		if slower += count; 10*slower > total {
			return time.Duration(max(0, histogram.Buckets[i]) * float64(time.Second))
		}
	}
	return 0
}
