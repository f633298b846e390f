package policy

import (
	"math/rand/v2"
	"testing"

	"capline/internal/kernel"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// BenchmarkANewLeaderOfAMillionMachines times the making of a policy, which its shard waits for. Every tenth machine holds a task.
func BenchmarkANewLeaderOfAMillionMachines(b *testing.B) {
	const machines = 1_000_000
	k, o := new(kernel.Kernel), job.Order{ID: ident.Job{1}, Terms: job.Terms{Groups: machines, Cap: 5, Checks: 1}}
	entry := kernel.NewEntry(nil).Follow(&feed.Update{To: 1, Open: []job.Order{o}}).
		Store(o.ID, 0, machines, ident.Hash{}).Decided(kernel.Commands{}.SetLimit(o.ID, o.Terms.Cap).SetWindow(o.ID, machines))
	for m := ident.Machine(10); m <= machines; m += 10 {
		entry = entry.Turn(&kernel.Turn{Machine: m, Enrollment: ident.Enrollment(m / 10), Seq: 1, Want: 1, Offers: []kernel.Offer{{Job: 1, Deck: kernel.Fresh, N: 1}}})
	}
	k.Apply(entry, false)
	b.ReportAllocs()
	for b.Loop() {
		if p := New(k.View(), rand.New(rand.NewPCG(1, 2))); len(p.fleet.at(machines).held) != 1 {
			b.Fatal("the last machine holds nothing")
		}
	}
}
