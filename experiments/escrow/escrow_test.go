package main

import (
	"testing"
	"time"
)

func TestEveryDesignKeepsTheCapAndOnlyEscrowStrandsBudget(t *testing.T) {
	for i, d := range designs {
		for seed := range uint64(10) {
			w := scenario{
				seed: seed, fleet: fleet(4, 4, 20, 100), groups: 4000, capGroups: 200, margin: 2, taskSeconds: [2]float64{2, 10},
				placers: 4, crashes: 3, roundTrip: 80 * time.Millisecond, mergeAt: []time.Duration{time.Second, 6100 * time.Millisecond},
			}.run(d.start)
			reads, err := w.check(true)
			stranded := w.design.charged() - reads
			if err != nil || !w.design.finished() || len(w.merges) != 2 || stranded < 0 || (stranded > 0) != (i > 0) {
				t.Errorf("%s, seed %d: finished %v, %d merges, %d stranded, error %v", d.name, seed, w.design.finished(), len(w.merges), stranded, err)
			}
		}
	}
}
