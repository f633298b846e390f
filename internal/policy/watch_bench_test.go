package policy

import (
	"math/rand/v2"
	"testing"

	"capline/internal/kernel"
	"capline/internal/proto/ident"
)

// BenchmarkWatchingIdleMachines times one round of a million machines whose tasks are all at other shards.
func BenchmarkWatchingIdleMachines(b *testing.B) {
	p := New(new(kernel.Kernel).View(), rand.New(rand.NewPCG(1, 2)))
	for id := range ident.Machine(1_000_000) {
		p.fleet.meet(id, 1)
	}
	for b.Loop() {
		p.fleet.now += beat
		p.watch.lookAround(p.numbered)
	}
}
