package kernel_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"capline/internal/kernel"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// BenchmarkAttempts applies the log of experiments/ledger-alone: 40,000 machines each report one task and draw another, of 50 uneven jobs.
func BenchmarkAttempts(b *testing.B) {
	const jobs, machines, owners, turnsPerEntry, entries = 50, 40_000, 22_000, 400, 5000
	var update feed.Update
	var setUp kernel.Entry
	var byWeight []uint32
	for rank := range uint32(jobs) {
		id, groups := ident.Job{byte(rank + 1)}, 4_000_000/(rank+1)
		update.Open = append(update.Open, job.Order{ID: id, Seed: ident.Hash{id[0]}, Terms: job.Terms{Groups: groups, Cap: groups / 200, Checks: 1}})
		setUp = setUp.Store(id, 0, groups, ident.Hash{}).Decided(kernel.Commands{}.SetLimit(id, groups/200).SetWindow(id, 25_600).SetTickets(id, 4096))
		for range 1000 / (rank + 1) {
			byWeight = append(byWeight, rank+1)
		}
	}
	update.To = 1
	log := []kernel.Entry{append(kernel.NewEntry(nil).Follow(&update), setUp...)}
	k, random, result := new(kernel.Kernel), rand.New(rand.NewPCG(1, 1)), make([]byte, 100)
	k.Apply(log[0], false)
	order, reports := random.Perm(machines), make([][]kernel.Report, machines+1)
	for n := 0; len(log) <= entries; {
		entry := kernel.NewEntry(nil)
		for range turnsPerEntry {
			m := ident.Machine(order[n%machines] + 1)
			n++
			offers := []kernel.Offer{{Job: byWeight[random.IntN(len(byWeight))], N: 1}}
			entry = entry.Turn(&kernel.Turn{Machine: m, Enrollment: ident.Enrollment(m%owners + 1), Seq: uint64(n), Reports: reports[m], Want: 1, Offers: offers})
		}
		for _, reply := range k.Apply(entry, true).Replies {
			reports[reply.Machine] = []kernel.Report{{Held: reply.Grants[0].Held(), Sealed: result}}
		}
		log = append(log, entry)
	}
	for b.Loop() {
		k = new(kernel.Kernel)
		for _, entry := range log {
			k.Apply(entry, true)
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*entries*turnsPerEntry), "ns/attempt")
}

// BenchmarkMergesInARunningJob times an entry of one merge, and of as many as the feed puts in one, for a job of 600,000 groups that is nearly dealt.
func BenchmarkMergesInARunningJob(b *testing.B) {
	const groups, owners = 600_000, 22_000
	id, k := ident.Job{1}, new(kernel.Kernel)
	k.Apply(kernel.NewEntry(nil).Follow(&feed.Update{To: 1, Open: []job.Order{{ID: id, Terms: job.Terms{Groups: groups, Cap: groups / 200, Checks: 1}}}}).
		Store(id, 0, groups, ident.Hash{}).Decided(kernel.Commands{}.SetLimit(id, groups/400).SetWindow(id, 25_600).SetTickets(id, 4096)), false)
	for e := range ident.Enrollment(owners) {
		k.Apply(kernel.NewEntry(nil).Turn(&kernel.Turn{Machine: ident.Machine(e + 1), Enrollment: e + 1, Seq: 1, Want: 54, Offers: []kernel.Offer{{Job: 1, N: 54}}}), false)
	}
	image := imageOf(k)
	for _, merges := range []int{1, 256} {
		update := &feed.Update{From: 1, To: 2, Merges: chainOf(merges + 1)}
		b.Run(fmt.Sprint(merges), func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				k := shardFrom(image)
				b.StartTimer()
				k.Apply(kernel.NewEntry(nil).Follow(update), true)
			}
		})
	}
}
