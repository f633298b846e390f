package processors

import "testing"

func TestALightLoadStaysOnOneProcessorThroughShortBursts(t *testing.T) {
	g := toggle{all: true}
	for i := range 100 * easySamples {
		if burst := i%easySamples < tightSamples-1; burst {
			g.sample(1, true)
		} else {
			g.sample(0.3, false)
		}
		if g.all && i >= easySamples {
			t.Fatalf("it had all processors at sample %d", i)
		}
	}
}

func TestAServerThatOneProcessorHoldsUpGetsAllAndKeepsThem(t *testing.T) {
	for name, load := range map[string]struct {
		cores   float64
		waiting bool
	}{"a full core": {1, false}, "a crowded host": {0.1, true}} {
		var g toggle
		for i := 1; i <= 100*easySamples; i++ {
			if g.sample(load.cores, load.waiting); g.all != (i >= tightSamples) {
				t.Fatalf("%s: after %d samples, having all processors is %v", name, i, g.all)
			}
		}
	}
}
