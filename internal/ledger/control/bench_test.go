package control_test

import (
	"sync"
	"sync/atomic"
	"testing"

	"capline/internal/cli/localcluster"
	"capline/internal/lab/clustertest"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// concurrently makes b.N calls, numbered from zero, from so many callers.
func concurrently(b *testing.B, callers int, call func(i int) error) {
	var next atomic.Int64
	var wg sync.WaitGroup
	for range callers {
		wg.Go(func() {
			for i := int(next.Add(1)); i <= b.N; i = int(next.Add(1)) {
				if err := call(i - 1); err != nil {
					b.Error(err)
					return
				}
			}
		})
	}
	wg.Wait()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "calls/s")
}

// BenchmarkCalls times calls through placers to three ledger processes, with TLS and fsync.
func BenchmarkCalls(b *testing.B) {
	const groups = 20_000
	s := newSite(b, clustertest.Binary(b))
	s.startFleet(16, 0)
	finished := s.submit(groups, 1)
	s.await(finished, archived)
	held := s.submit(1000, 0.005)
	names := ownerNames(220_000)[16:]
	s.invite(api.Owner, names...)

	b.Run("status", func(b *testing.B) {
		concurrently(b, 64, func(int) error { return errOf(s.customer.Status(s.ctx, held.ID())) })
	})
	b.Run("results", func(b *testing.B) {
		concurrently(b, 8, func(int) error {
			return errOf(api.Results.Call(s.ctx, s.customer.Caller(), api.ResultsRequest{Job: finished.ID(), From: ident.GroupTask(0)}))
		})
		b.ReportMetric(groups*float64(b.N)/b.Elapsed().Seconds(), "results/s")
	})
	b.Run("merge", func(b *testing.B) {
		for b.Loop() {
			s.check(errOf(s.operator.Merge(s.ctx, names[0], names[1])))
			names = names[2:]
		}
	})
}

// BenchmarkEnrolling times the machines of half a million owners. Each placer has only so many enrollments on their way, so it takes ten.
func BenchmarkEnrolling(b *testing.B) {
	s := &site{t: b, ctx: b.Context(), Cluster: clustertest.Start(b, localcluster.Options{Binary: clustertest.Binary(b), Placers: 10})}
	s.operator = s.connect(s.OperatorToken)
	invitations := s.invite(api.Owner, ownerNames(500_000)...)
	b.Run("enroll", func(b *testing.B) {
		concurrently(b, 1024, func(i int) error {
			owner := api.NewCallerWith(invitations[i%len(invitations)].Token, s.operator.Caller().HTTP())
			return errOf(owner.Enroll(s.ctx, api.NewSecret()))
		})
	})
}
