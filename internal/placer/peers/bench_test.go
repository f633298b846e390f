//go:build unix

package peers_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/lab/packtest"
	"capline/internal/placer/peers"
	"capline/internal/placer/supply"
	"capline/internal/proto/ident"
	"capline/internal/proto/pki"
	"capline/internal/proto/rollcall"
	"capline/internal/proto/wire"
)

// startCircle returns the supply of one of so many placers that are joined over TLS on loopback.
func startCircle(b *testing.B, store blob.Store, placers int) *supply.Supply {
	credential, quiet := must.Get(pki.NewAuthority([32]byte{1}).Credential(pki.Placer)), slog.New(slog.DiscardHandler)
	var addresses []netip.AddrPort
	for range placers - 1 {
		listener, own := must.Get(net.Listen("tcp", "127.0.0.1:0")), supply.New(store, supply.Options{Log: quiet})
		b.Cleanup(own.Close)
		server := pki.Server{Credential: credential, Protocols: map[string]pki.Protocol{
			wire.PeerProtocol: {Serve: func(conn *tls.Conn) { peers.Serve(b.Context(), conn, own) }},
		}}
		go func() { _ = server.Serve(b.Context(), listener) }()
		addresses = append(addresses, netip.MustParseAddrPort(listener.Addr().String()))
	}
	circle := peers.New(peers.Config{Client: credential.Client(), Log: quiet, Roll: func(context.Context) (rollcall.Roll, error) {
		return rollcall.Roll{Placers: addresses}, nil
	}})
	go circle.Run(b.Context())
	for circle.Others() < len(addresses) {
		time.Sleep(10 * time.Millisecond)
	}
	borrower := supply.New(store, supply.Options{Keepers: circle, Log: quiet})
	b.Cleanup(borrower.Close)
	return borrower
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkLoans has one placer ask for single records at a steady rate, from the windows of 50 jobs. It gives the
// processor time of both ends, and the mean wait. No group is asked for twice in the first 500,000 loans.
func BenchmarkLoans(b *testing.B) {
	const groups, tick = 10_000, 2 * time.Millisecond
	store, jobs := must.Get(blob.Open(b.TempDir())), make([]supply.Job, 50)
	for i := range jobs {
		j := packtest.Job{ID: ident.Job{byte(i)}, Groups: groups, PackBytes: 1 << 20, Size: func(uint32) int { return 300 }}
		_, hash, err := j.Store(b.Context(), store)
		jobs[i] = supply.Job{ID: j.ID, Manifest: must.Get(hash, err)}
	}
	for _, load := range []struct{ placers, perTick int }{{4, 20}, {32, 2}, {32, 20}} {
		b.Run(fmt.Sprintf("placers=%d/rate=%d", load.placers, load.perTick*int(time.Second/tick)), func(b *testing.B) {
			borrower := startCircle(b, store, load.placers)
			var loans sync.WaitGroup
			var waited atomic.Int64
			borrow := func(job supply.Job, group uint32) {
				began, batch := time.Now(), supply.NewBatch(job, []uint32{group})
				borrower.Borrow(b.Context(), batch, new(supply.History))
				must.Get(borrower.Complete(b.Context(), nil, batch))
				waited.Add(int64(time.Since(began)))
			}
			for _, job := range jobs { // so that the packs are loaded
				for group := uint32(groups - 1); group < groups; group -= 1000 {
					borrow(job, group)
				}
			}
			waited.Store(0)
			ticker, before := time.NewTicker(tick), processorTime()
			defer ticker.Stop()
			for n := 0; b.Loop(); n++ {
				if n%load.perTick == 0 {
					<-ticker.C
				}
				loans.Go(func() { borrow(jobs[n%len(jobs)], uint32(n/len(jobs))*7919%groups) })
			}
			loans.Wait()
			b.ReportMetric(float64((processorTime()-before).Microseconds())/float64(b.N), "cpu-µs/op")
			b.ReportMetric(time.Duration(waited.Load()).Seconds()*1000/float64(b.N), "wait-ms/op")
		})
	}
}
