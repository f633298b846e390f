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

	"capline/internal/base/sleep"
)

const (
	sampleEvery = 50 * time.Millisecond
	// Processors double when they are busier than growAbove.
	// A third of them go once the rest would have stayed under shrinkTo for calmSamples.
	growAbove, shrinkTo = 0.8, 0.65
	calmSamples         = 4
)

var most = runtime.GOMAXPROCS(0)

// Most is GOMAXPROCS as it was before any adjustment.
func Most() int { return most }

// Fit adjusts GOMAXPROCS, between 1 and Most, until ctx ends. GOMAXPROCS in the environment overrides it.
// It is for a process that does nothing but serve.
func Fit(ctx context.Context) { adjust(ctx, (&governor{most: most, count: most}).sample) }

func adjust(ctx context.Context, countFor func(cores float64) int) {
	if _, measurable := CPUTime(); measurable && os.Getenv("GOMAXPROCS") == "" {
		fit(ctx, countFor, func() time.Duration { used, _ := CPUTime(); return used }, func(n int) { runtime.GOMAXPROCS(n) })
	}
}

// fit begins each sample once the last change is made. A change stops the world, which is slow in a starved process,
// and a sample that it had cut short or been charged to would show many cores in use.
func fit(ctx context.Context, countFor func(cores float64) int, used func() time.Duration, set func(int)) {
	for {
		then, before := time.Now(), used()
		if !sleep.For(ctx, sampleEvery) {
			return
		}
		set(countFor(float64(used()-before) / float64(time.Since(then))))
	}
}

type governor struct {
	most, count, calm int
}

// sample takes the cores that were used since the last sample, and returns the processors to run on.
func (g *governor) sample(cores float64) int {
	fewer := g.count * 2 / 3
	g.calm++
	switch {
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
