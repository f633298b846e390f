package shard_test

import (
	"fmt"
	"io"
	"testing"
	"time"

	"capline/internal/kernel/roster"
	"capline/internal/migrate/shard"
	"capline/internal/migrate/shard/shardtest"
)

// BenchmarkApply replays the log of a whole reference job, as a follower and as the leader.
func BenchmarkApply(b *testing.B) {
	for _, work := range []time.Duration{3 * time.Second, 200 * time.Millisecond} {
		f := shardtest.New(1)
		f.Work = fixedWork(work)
		var log [][]byte
		f.Observe = func(command []byte) { log = append(log, command) }
		f.Enroll(20_000, 1)
		f.Enroll(2_000, 10)
		j := f.Submit(shardtest.Terms(600_000, 3000))
		f.RunUntil(time.Hour, j.Ended)
		for _, leader := range []bool{false, true} {
			b.Run(fmt.Sprintf("work=%v/leader=%v", work, leader), func(b *testing.B) {
				for b.Loop() {
					replica := shard.New()
					for _, command := range log {
						replica.Apply(command, leader)
					}
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/float64(j.Status().Grants), "ns/grant")
			})
		}
	}
}

// BenchmarkPause times the steps for which dealing waits, half way through a job.
func BenchmarkPause(b *testing.B) {
	for _, size := range []struct{ groups, checks uint32 }{{600_000, 1}, {6_000_000, 1}, {600_000, 2}, {6_000_000, 2}} {
		b.Run(fmt.Sprintf("groups=%d/checks=%d", size.groups, size.checks), func(b *testing.B) {
			f := shardtest.New(1)
			f.Work = fixedWork(200 * time.Millisecond)
			f.Enroll(20_000, 1)
			f.Enroll(2_000, 10)
			terms := shardtest.Terms(size.groups, size.groups/200)
			terms.Checks = size.checks
			j := f.Submit(terms)
			f.RunUntil(time.Hour, func() bool { return j.Status().Accepted >= size.groups/2 })
			b.Run("merge", func(b *testing.B) {
				for b.Loop() {
					j.PreviewMerge(roster.Merge{20_001, 20_002})
				}
			})
			b.Run("capture", func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					write := f.Shard.Snapshot()
					b.StopTimer()
					if err := write(io.Discard); err != nil {
						b.Fatal(err)
					}
					b.StartTimer()
				}
			})
		})
	}
}
