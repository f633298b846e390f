package policy_test

import (
	"flag"
	"math"
	"slices"
	"testing"
	"time"

	"capline/internal/kernel"
)

var benchSeed = flag.Uint64("seed", 1, "the seed of BenchmarkRealFleet")

// BenchmarkRealFleet is one shard's third of drills/real-fleet.json, with free servers and no links. Its figures are simulated time.
func BenchmarkRealFleet(b *testing.B) {
	for b.Loop() {
		f := newFleet(b, *benchSeed)
		f.step, f.batches = 100*time.Millisecond, true
		f.takes(time.Second, 15*time.Second)
		const jobs, groups, limit = 17, 60_000, 150
		class := func(owners int, machines, cores [2]int, speed [2]float64) {
			for range owners {
				each := between(float64(machines[0]), float64(machines[1]), f.random.Float64())
				f.vary(f.enroll(1, int(math.Round(each))), cores, speed)
			}
		}
		class(19500/3, [2]int{1, 1}, [2]int{2, 8}, [2]float64{0.5, 2})
		class(2300/3, [2]int{2, 6}, [2]int{2, 8}, [2]float64{0.5, 2})
		class(185, [2]int{5, 27}, [2]int{2, 8}, [2]float64{0.7, 2})
		class(15, [2]int{67, 200}, [2]int{8, 32}, [2]float64{1, 3})
		var all []*kernel.Job
		for range jobs {
			all = append(all, f.submit(terms(groups, 2*limit)))
		}
		clear(f.read)
		// requests has the count so far, every 5 s.
		var requests []int
		f.granted = func(*machine, *kernel.Grant) {
			if f.now >= time.Duration(len(requests))*5*time.Second {
				requests = append(requests, f.requests)
			}
		}
		f.runUntil(time.Hour, func() bool { return !slices.ContainsFunc(all, func(j *kernel.Job) bool { return j.FreshLeft() > 0 }) })
		dealt := f.now
		f.runUntil(time.Hour, func() bool {
			return !slices.ContainsFunc(all, func(j *kernel.Job) bool { return j.Counts().Accepted < groups })
		})
		labelled := f.now
		f.runUntil(time.Hour, func() bool { return !slices.ContainsFunc(all, func(j *kernel.Job) bool { return !j.Ended() }) })

		meanTask, floor := 14/math.Log(15), 0.0
		for runs := 0.0; runs < 2*jobs*groups; {
			floor, runs = floor+0.1, 0
			for _, machines := range f.owners {
				speed := 0.0
				for _, m := range machines {
					speed += float64(m.cores) * m.speed
				}
				runs += min(jobs*limit, speed*floor/meanTask)
			}
		}
		var grants, reads uint64
		for _, j := range all {
			grants, reads = grants+j.Counts().Grants, reads+j.Counts().Reads
		}
		b.ReportMetric(f.now.Seconds()/floor, "floors")
		b.ReportMetric(dealt.Seconds()-floor, "dealing-over-s")
		b.ReportMetric((labelled - dealt).Seconds(), "last-groups-s")
		b.ReportMetric((f.now - labelled).Seconds(), "last-combines-s")
		b.ReportMetric(float64(reads)/jobs/groups, "reads/group")
		b.ReportMetric(float64(f.requests)/float64(grants), "requests/grant")
		middle, most := len(requests)/2, 0
		for i := middle; i < len(requests); i++ {
			most = max(most, requests[i]-requests[i-1])
		}
		b.ReportMetric(float64(most)/float64(requests[middle]-requests[middle-1]), "peak/steady")
	}
}
