package policy

import (
	"math/rand/v2"
	"testing"

	"capline/internal/kernel"
)

// BenchmarkWatchingIdleMachines times one round of a million machines whose tasks are all at other shards.
func BenchmarkWatchingIdleMachines(b *testing.B) {
	p := New(new(kernel.Kernel).View(), rand.New(rand.NewPCG(1, 2)))
	p.fleet.meet(1_000_000, 1)
	for i := range p.fleet.machines {
		p.fleet.machines[i].cores = 1
	}
	for b.Loop() {
		p.fleet.now += beat
		p.watch.lookAround(p.numbered)
	}
}
