package processors

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestProcessorsSettleAtEnoughForAnySteadyLoadAndNoLongerChange(t *testing.T) {
	for _, start := range []int{1, 32} {
		for demand := 0.01; demand < 40; demand *= 1.1 {
			g := governor{most: 32, count: start}
			sample := func() int { return g.sample(min(demand, float64(g.count))) }
			for range 50 {
				sample()
			}
			settled := g.count
			if enough := min(demand, 32); float64(settled) < enough || float64(settled) > 1+3*enough {
				t.Errorf("a load of %.2f cores got %d processors", demand, settled)
			}
			for range 50 {
				if now := sample(); now != settled {
					t.Fatalf("a load of %.2f cores went from %d processors to %d", demand, settled, now)
				}
			}
		}
	}
}

func TestAStarvedProcessRunsOnOneProcessorThoughChangesAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		defer stop()
		began, count, changes := time.Now(), 8, 0
		fit(ctx, (&governor{most: count, count: count}).sample, func() time.Duration { return time.Since(began) / 20 }, func(n int) {
			if n != count {
				count, changes = n, changes+1
				time.Sleep(5 * sampleEvery)
			}
		})
		if count != 1 || changes > 4 {
			t.Errorf("a twentieth of a core has %d processors after %d changes", count, changes)
		}
	})
}
