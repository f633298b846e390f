//go:build unix

package replica

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/lab/drill/s3front"
)

// benchStore is a folder if it has no delay, and otherwise a bucket.
func benchStore(b *testing.B, delay time.Duration) blob.Store {
	dir := filepath.Join(b.TempDir(), "store")
	if delay == 0 {
		return must.Get(blob.Open(dir))
	}
	for _, variable := range s3front.Env {
		name, value, _ := strings.Cut(variable, "=")
		b.Setenv(name, value)
	}
	front := must.Get(s3front.Start(s3front.Options{Dir: dir, Delay: delay, Counted: func(string) bool { return false }}))
	b.Cleanup(front.Close)
	return must.Get(blob.Open(front.URL()))
}

// BenchmarkCommitLatency offers a command at each tick, whatever is still waiting, and reports how long they took.
func BenchmarkCommitLatency(b *testing.B) {
	loads := map[string]struct {
		every time.Duration
		bytes int
	}{"light": {100 * time.Millisecond, 2 << 10}, "heavy": {5 * time.Millisecond, 5 << 10}}
	for _, delay := range []time.Duration{0, 20 * time.Millisecond} {
		for _, witness := range []bool{false, true} {
			for _, name := range []string{"light", "heavy"} {
				b.Run(fmt.Sprintf("delay=%v/witness=%v/%s", delay, witness, name), func(b *testing.B) {
					c := newCluster(b, 3, 3, 1)
					c.tune, c.marks.Store = func(*Host) {}, benchStore(b, delay)
					if witness {
						c.marks.Witness = Witness{Store: benchStore(b, delay)}
					}
					c.start(c.nodes...)
					c.agree(c.nodes...)
					took := timeCommits(b, c.leader().group(0), loads[name].every, make([]byte, loads[name].bytes))
					b.ReportMetric(took[len(took)/2].Seconds()*1e3, "p50-ms")
					b.ReportMetric(took[len(took)*99/100].Seconds()*1e3, "p99-ms")
				})
			}
		}
	}
}

// timeCommits returns the times in order.
func timeCommits(b *testing.B, leader *Group[tallyState], every time.Duration, command []byte) (took []time.Duration) {
	var waiting sync.WaitGroup
	for ticks := time.Tick(every); b.Loop(); <-ticks {
		waiting.Add(1)
		began := time.Now()
		leader.Propose(command, func(_ Applied[tallyState], err error) {
			defer waiting.Done()
			if err != nil {
				b.Error(err)
				return
			}
			took = append(took, time.Since(began))
		})
	}
	waiting.Wait()
	slices.Sort(took)
	return took
}
