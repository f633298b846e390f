package audit_test

import (
	"fmt"
	"testing"

	"capline/internal/customer/audit"
	"capline/internal/kernel"
	"capline/internal/lab/hostile"
	"capline/internal/migrate/shard/shardtest"
	"capline/internal/proto/ident"
)

// cleanRun deals a job to 22,000 owners in turn. It goes to the kernel directly, since the rig's record would not fit.
func cleanRun(groups uint32) *audit.Bundle {
	const owners, fanIn = 22_000, 32
	rig := hostile.New(1)
	run, k := rig.Open(hostile.Terms(groups, groups/200)), rig.Kernel
	apply := func(commands kernel.Entry) kernel.Outcome {
		return k.Apply(append(kernel.NewEntry(nil), commands...), true)
	}
	rig.Supply(run)
	apply(kernel.Entry(nil).Decided(kernel.Commands{}.SetLimit(run.ID, groups/400).SetWindow(run.ID, 40_000).SetTickets(run.ID, 4096)))
	won := make([][]kernel.Offer, owners)
	reports, accepted := make([][]kernel.Report, owners), []uint32{}
	for n := uint64(0); !run.Job.Ended(); n++ {
		who := n % owners
		offers := append(won[who], kernel.Offer{Job: 1, Deck: kernel.Fresh, N: 4})
		turn := kernel.Turn{Machine: ident.Machine(who + 1), Enrollment: ident.Enrollment(who + 1), Seq: n + 1, Reports: reports[who], Want: uint8(3 + len(offers)), Offers: offers}
		reply := apply(kernel.Entry(nil).Turn(&turn)).Replies[0]
		reports[who], won[who] = nil, nil
		for _, grant := range reply.Grants {
			reports[who] = append(reports[who], kernel.Report{Held: grant.Held(), Sealed: []byte("label")})
		}
		for _, closed := range reply.Closed {
			if !closed.Accepted || closed.Task.IsCombine() {
				continue
			}
			if accepted = append(accepted, closed.Task.Index()); len(accepted) == fanIn {
				task := ident.CombineTask(run.Job.Counts().Combines)
				apply(kernel.Entry(nil).Decided(kernel.Commands{}.FormCombine(run.ID, accepted).DrawLot(run.ID, task, kernel.Lot{Names: 5})))
				for _, e := range run.Job.View().Named(task)[:2] {
					won[e-1] = append(won[e-1], kernel.Offer{Job: 1, Deck: kernel.Won, N: 1, Task: task})
				}
				accepted = nil
			}
		}
	}
	return sign(run.ID, run.Manifest, run.Proof, run.Job.Transcript())
}

// BenchmarkVerify decodes and audits a clean run by 22,000 owners at a cap of 0.5%.
func BenchmarkVerify(b *testing.B) {
	for _, groups := range []uint32{600_000, 6_000_000} {
		b.Run(fmt.Sprint(groups), func(b *testing.B) { benchmarkVerify(b, cleanRun(groups), groups) })
	}
}

// BenchmarkVerifyRelease does the same for a job that release 84cb0bb ran.
func BenchmarkVerifyRelease(b *testing.B) {
	benchmarkVerify(b, calm(1, 22_000, shardtest.Terms(600_000, 3000)).finish(b).bundle(), 600_000)
}

func benchmarkVerify(b *testing.B, bundle *audit.Bundle, groups uint32) {
	file := bundle.Encode()
	b.ReportAllocs()
	for b.Loop() {
		if report := verify(b, must(audit.DecodeBundle(file)), audit.Known{}); report.Recount == nil || report.Accepted != groups {
			b.Fatal(report.Violation)
		}
	}
	b.ReportMetric(float64(len(file))/1e6, "bundle-MB")
}
