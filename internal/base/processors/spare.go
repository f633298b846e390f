package processors

import (
	"context"
	"runtime/metrics"
)

const (
	// A server gets all its processors once one has not been enough for tightSamples in a row. A collection takes fewer.
	tightSamples = 3
	// It gives them up when it has used under shrinkTo of a core through easySamples.
	easySamples = 10
)

// OneOrAll is Fit for a server whose load comes in bursts that must not wait: it runs on one processor while that is plenty,
// and otherwise on all. Any number between would cost nearly as much as all, since one spare processor is enough to be woken.
func OneOrAll(ctx context.Context) {
	waiting := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	t := toggle{all: true}
	adjust(ctx, func(cores float64) int {
		metrics.Read(waiting)
		t.sample(cores, waiting[0].Value.Uint64() > 0)
		if t.all {
			return Most()
		}
		return 1
	})
}

type toggle struct {
	all bool
	// On one processor, samples counts the tight ones in a row. On all, it counts those whose cores are in used.
	samples int
	used    float64
}

// sample also goes by whether goroutines wait, since on a crowded host or a slow disk one processor is full before it has used a core.
func (t *toggle) sample(cores float64, waiting bool) {
	if waiting {
		cores = max(cores, 1)
	}
	t.samples, t.used = t.samples+1, t.used+cores
	switch {
	case t.all && t.samples == easySamples:
		*t = toggle{all: t.used > shrinkTo*easySamples}
	case !t.all && (cores <= growAbove || t.samples == tightSamples):
		*t = toggle{all: cores > growAbove}
	}
}
