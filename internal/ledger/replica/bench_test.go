//go:build unix

package replica

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/http/httptest"
	"os"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"
)

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// benchCluster starts three nodes with the default limits, TLS and leaders spread.
func benchCluster(b *testing.B, groups int) (*cluster, []*Group[tallyState]) {
	donor := httptest.NewTLSServer(nil) // only for its certificate
	donor.Close()
	config := &tls.Config{Certificates: donor.TLS.Certificates, InsecureSkipVerify: true}
	c := newCluster(b, 3, 3, groups)
	c.tune = func(*Host) {}
	c.secure = func(conn net.Conn, server bool) net.Conn {
		if server {
			return tls.Server(conn, config)
		}
		return tls.Client(conn, config)
	}
	c.start(c.nodes...)
	c.awaitCleared(c.nodes...)
	leaders := make([]*Group[tallyState], groups)
	for id := range leaders {
		c.await("every group has a leader", func() bool {
			_, leaders[id] = c.findLeader(id)
			return leaders[id] != nil
		})
	}
	return c, leaders
}

// BenchmarkCommit reports the CPU that three replicas together spend on an entry,
// with window entries in flight in each of six groups.
func BenchmarkCommit(b *testing.B) {
	for _, size := range []int{200, 16 << 10, 64 << 10, 256 << 10} {
		for _, window := range []int{1, 4, 16} {
			b.Run(fmt.Sprintf("bytes=%d/window=%d", size, window), func(b *testing.B) {
				_, leaders := benchCluster(b, 6)
				command := make([]byte, size)
				b.SetBytes(int64(size))
				b.ReportAllocs()
				b.ResetTimer()
				before := cpuTime()
				var clients sync.WaitGroup
				for _, g := range leaders {
					clients.Go(func() { pipeline(b, g, command, b.N/len(leaders)+1, window) })
				}
				clients.Wait()
				b.ReportMetric(float64((cpuTime()-before).Microseconds())/float64(b.N), "cpu-µs/entry")
				b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "entries/s")
			})
		}
	}
}

func pipeline(b *testing.B, g *Group[tallyState], command []byte, count, window int) {
	inFlight := make(chan struct{}, window)
	done := func(_ Applied[tallyState], err error) {
		if err != nil {
			b.Error(err)
		}
		<-inFlight
	}
	for range count {
		inFlight <- struct{}{}
		g.Propose(command, done)
	}
	for range window {
		inFlight <- struct{}{}
	}
}

// BenchmarkIdle reports the share of a core that a node with seven idle groups uses.
func BenchmarkIdle(b *testing.B) {
	benchCluster(b, 7)
	before := cpuTime()
	for b.Loop() {
		time.Sleep(time.Second)
	}
	b.ReportMetric(100*(cpuTime()-before).Seconds()/b.Elapsed().Seconds()/3, "%core/node")
}

// BenchmarkStall reports how long a fault keeps a command from being confirmed.
func BenchmarkStall(b *testing.B) {
	stall := func(fault func(*cluster) (repair func())) func(*testing.B) {
		return func(b *testing.B) {
			c, _ := benchCluster(b, 1)
			for b.Loop() {
				repair := fault(c)
				c.await("a command is confirmed", func() bool { return c.propose() == nil })
				b.StopTimer()
				repair()
				c.awaitCleared(c.nodes...)
				time.Sleep(300 * time.Millisecond) // for the peers to dial it again
				b.StartTimer()
			}
		}
	}
	b.Run("death", stall(func(c *cluster) func() {
		leader := c.leader()
		c.kill(leader)
		return func() { c.start(leader) }
	}))
	b.Run("freeze", stall(func(c *cluster) func() {
		leader := c.leader()
		frozen := leader.boot.Swap(nil)
		frozen.groups[0].mu.Lock()
		return func() {
			frozen.groups[0].mu.Unlock()
			leader.boot.Store(frozen)
			c.await("it steps down", func() bool { return !frozen.groups[0].IsLeader() })
		}
	}))
	b.Run("restart of all", stall(func(c *cluster) func() {
		c.kill(c.nodes...)
		c.start(c.nodes...)
		return func() {}
	}))
}

// BenchmarkRepair reports what it costs clients to repair a follower under load,
// from the leader's log or from a snapshot of 1 GiB.
func BenchmarkRepair(b *testing.B) {
	for _, from := range []string{"log", "snapshot"} {
		b.Run(from, func(b *testing.B) {
			c, leaders := benchCluster(b, 1)
			leader, follower := leaders[0], c.follower()
			term := leader.Status().Term
			stop := c.load()
			if c.kill(follower); from == "snapshot" {
				machine := c.leader().boot.Load().machines[0]
				leader.Inspect(func() { machine.ballast = 1 << 30 })
				leader.RequestSnapshot()
				c.must(os.RemoveAll(follower.dir))
				c.await("the snapshot is written", func() bool { return leader.Status().SnapshotBytes > 1<<30 })
			} else {
				c.awaitProgress(40000)
			}
			b.ResetTimer()
			c.start(follower)
			var longest time.Duration
			c.await("the follower is cleared", func() bool {
				start := time.Now()
				c.must(c.propose())
				longest = max(longest, time.Since(start))
				return follower.group(0).Status().Cleared
			})
			b.StopTimer()
			stop()
			var memory runtime.MemStats
			runtime.ReadMemStats(&memory)
			b.ReportMetric(float64(longest.Milliseconds()), "longest-commit-ms")
			b.ReportMetric(float64(leader.Status().Term-term), "elections")
			b.ReportMetric(float64(memory.HeapSys>>20), "heap-MiB")
		})
	}
}
