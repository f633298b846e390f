package processors

import "testing"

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
