// Package processors runs a server on as few of Go's processors as it can keep busy.
//
// A request is a few microseconds of work. With processors to spare, the scheduler wakes a thread for each,
// and that costs more than the request.
package processors

import (
	"context"
	"os"
	"runtime"
	"time"
)

const (
	sampleEvery = 50 * time.Millisecond
	// Processors double when they are busier than growAbove.
	// A third of them go once the rest would have stayed under shrinkTo for calmSamples.
	growAbove, shrinkTo = 0.8, 0.65
	calmSamples         = 4
)

// Fit adjusts GOMAXPROCS, between 1 and its present value, until ctx ends. GOMAXPROCS in the environment overrides it.
// It is for a process that does nothing but serve.
func Fit(ctx context.Context) {
	if os.Getenv("GOMAXPROCS") != "" {
		return
	}
	most, then := runtime.GOMAXPROCS(0), time.Now()
	before, measurable := CPUTime()
	for tick, g := time.Tick(sampleEvery), (governor{most: most, count: most}); measurable; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		used, _ := CPUTime()
		runtime.GOMAXPROCS(g.sample(float64(used-before) / float64(time.Since(then))))
		before, then = used, time.Now()
	}
}

type governor struct {
	most, count, calm int
}

// sample takes the cores that were used since the last sample, and returns the processors to run on.
func (g *governor) sample(cores float64) int {
	fewer := g.count * 2 / 3
	switch g.calm++; {
	case cores > growAbove*float64(g.count):
		g.count, g.calm = 2*g.count, 0
	case cores > shrinkTo*float64(fewer):
		g.calm = 0
	case g.calm >= calmSamples:
		g.count, g.calm = fewer, 0
	}
	g.count = min(g.most, max(1, g.count))
	return g.count
}
