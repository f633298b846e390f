package control_test

import (
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"capline/internal/cli/localcluster"
	"capline/internal/lab/clustertest"
	"capline/internal/lab/drill/s3front"
	"capline/internal/lab/drill/stage"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/worker/agent"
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

// BenchmarkEnrolling times the machines of up to half a million owners, each as a worker does it, over a connection of its own.
func BenchmarkEnrolling(b *testing.B) {
	b.Run("folder", func(b *testing.B) { enrolling(b, localcluster.Options{}) })
	b.Run("s3", func(b *testing.B) {
		store, err := s3front.Start(s3front.Options{Dir: filepath.Join(b.TempDir(), "blobs"), Delay: 20 * time.Millisecond, Counted: func(string) bool { return false }})
		if err != nil {
			b.Fatal(err)
		}
		b.Cleanup(store.Close)
		enrolling(b, localcluster.Options{Blobs: store.URL(), Env: func(string) []string { return s3front.Env }})
	})
}

func enrolling(b *testing.B, options localcluster.Options) {
	options.Binary, options.Placers = clustertest.Binary(b), 10
	s := &site{t: b, ctx: b.Context(), Cluster: clustertest.Start(b, options)}
	s.operator = s.connect(s.OperatorToken)
	var invitations []string
	for _, invited := range s.invite(api.Owner, ownerNames(500_000)...) {
		invitations = append(invitations, invited.Token.Encode())
	}
	b.Run("enroll", func(b *testing.B) {
		servers := stage.Stage{Cluster: s.Cluster}
		before := servers.Usage()
		concurrently(b, 4096, func(i int) error {
			identity, err := agent.NewIdentity(invitations[i%len(invitations)])
			if err != nil {
				return err
			}
			return errOf(agent.Enroll(s.ctx, identity))
		})
		after := servers.Usage()
		b.ReportMetric(float64((after.Ledgers.CPU-before.Ledgers.CPU).Microseconds())/float64(b.N), "ledger-µs/op")
		b.ReportMetric(float64((after.Placers.CPU-before.Placers.CPU).Microseconds())/float64(b.N), "placer-µs/op")
	})
}
