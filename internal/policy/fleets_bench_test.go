package policy_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"capline/internal/kernel"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

const ms = time.Millisecond

var single, usual = [2]int{1, 1}, [2]float64{0.5, 2}

// unlikeFleets are small models of the drills with the same names. Each sets its fleet up, and returns the jobs that count.
var unlikeFleets = map[string]func(f *fleet) []*kernel.Job{
	"churn": func(f *fleet) []*kernel.Job {
		f.takes(20*ms, 200*ms)
		f.vary(f.enroll(1700, 1), single, usual)
		f.comeAndGo(f.machines, 15*time.Second, 15*time.Second)
		return f.submitMany(50, terms(400, 2))
	},
	"laptops": func(f *fleet) []*kernel.Job {
		f.takes(500*ms, 5000*ms)
		laptops := f.enroll(1500, 1)
		f.vary(laptops, [2]int{2, 8}, usual)
		f.vary(f.enroll(150, 2), [2]int{4, 16}, [2]float64{1, 2})
		f.comeAndGo(laptops, time.Minute, 30*time.Second)
		return f.submitMany(2, terms(40_000, 400))
	},
	"uneven-speeds": func(f *fleet) []*kernel.Job {
		f.takes(time.Second, time.Second)
		f.vary(f.enroll(3000, 1), single, [2]float64{0.03, 10})
		return f.submitMany(1, terms(100_000, 500))
	},
	"rare-long-tasks": func(f *fleet) []*kernel.Job {
		f.takes(100*ms, 400*ms)
		quick := f.work
		f.work = func(id ident.Job, task ident.Task) time.Duration {
			if !task.IsCombine() && task.Index()%1000 == 7 {
				return 5 * time.Minute
			}
			return quick(id, task)
		}
		f.vary(f.enroll(2000, 1), [2]int{1, 4}, [2]float64{1, 1})
		asked := withLimit(terms(20_000, 100), 600)
		asked.Checks = 2
		return f.submitMany(1, asked)
	},
	"everyone-slips": func(f *fleet) []*kernel.Job {
		f.takes(100*ms, 500*ms)
		f.vary(f.enroll(2000, 1), single, usual)
		f.misbehave(f.machines, 0.1, lie)
		f.misbehave(f.machines, 0.1, fail)
		f.misbehave(f.machines, 0.05, hoard)
		return f.submitMany(1, terms(20_000, 100))
	},
	"idle-failers": func(f *fleet) []*kernel.Job {
		f.enroll(1000, 1)
		f.misbehave(haste(f.enroll(1000, 1)), 1, fail)
		return f.submitMany(1, terms(10_000, 200))
	},
	"flaky-giant": func(f *fleet) []*kernel.Job {
		f.takes(50*ms, 200*ms)
		f.vary(f.enroll(900, 1), single, usual)
		f.misbehave(f.enroll(1, 1000), 0.05, fail)
		return f.submitMany(25, terms(2000, 10))
	},
	"small-beside-large": func(f *fleet) []*kernel.Job {
		f.takes(100*ms, 400*ms)
		f.vary(slices.Concat(f.enroll(3000, 1), f.enroll(400, 3), f.enroll(5, 200)), single, usual)
		f.submitMany(2, terms(400_000, 2000))
		f.runFor(4 * time.Second)
		return f.submitMany(3, terms(2000, 10))
	},
	"slow-tasks-fast-few": func(f *fleet) []*kernel.Job {
		f.takes(170*time.Second, 170*time.Second)
		f.enroll(1000, 1)
		f.vary(f.enroll(10, 1), single, [2]float64{100, 100})
		return f.submitMany(1, withLimit(terms(400, 2), 200))
	},
	"small-real-fleet": func(f *fleet) []*kernel.Job {
		f.takes(time.Second, 15*time.Second)
		f.vary(slices.Concat(f.enroll(1600, 1), f.enroll(190, 3), f.enroll(45, 12)), [2]int{2, 8}, usual)
		f.vary(f.enroll(4, 115), [2]int{8, 32}, [2]float64{1, 3})
		return f.submitMany(4, terms(40_000, 800))
	},
}

// BenchmarkUnlikeFleets shows what a rule gains and costs. Its figures are simulated, and are means over three seeds.
func BenchmarkUnlikeFleets(b *testing.B) {
	const seeds = 3
	for _, name := range slices.Sorted(maps.Keys(unlikeFleets)) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				var took, reads, requests, offers float64
				for seed := range uint64(seeds) {
					f := newFleet(b, *benchSeed*seeds+seed)
					f.step, f.batches = 50*ms, true
					jobs := unlikeFleets[name](f)
					began := f.now
					f.runUntil(time.Hour, func() bool { return !slices.ContainsFunc(jobs, func(j *kernel.Job) bool { return !j.Ended() }) })
					var grants float64
					for _, m := range f.machines {
						grants += float64(m.dealt)
					}
					for _, j := range jobs {
						reads += f.readsPerGroup(j) / float64(len(jobs))
					}
					took, requests, offers = took+(f.now-began).Seconds(), requests+float64(f.requests)/grants, offers+float64(f.handedBack)/grants
				}
				b.ReportMetric(took/seeds, "s")
				b.ReportMetric(reads/seeds, "reads/group")
				b.ReportMetric(requests/seeds, "requests/grant")
				b.ReportMetric(offers/seeds, "handed-back/grant")
			}
		})
	}
}

func (f *fleet) submitMany(n int, asked job.Terms) (jobs []*kernel.Job) {
	for range n {
		jobs = append(jobs, f.submit(asked))
	}
	return jobs
}

// comeAndGo has machines lose their connections and their work, for spells of random length.
func (f *fleet) comeAndGo(machines []*machine, on, off time.Duration) {
	f.eachStep = func() {
		for _, m := range machines {
			if m.awayUntil <= f.now && f.random.Float64() < float64(f.step)/float64(on) {
				f.drop(m, time.Duration(f.random.ExpFloat64()*float64(off)))
			}
		}
	}
	for _, m := range machines[:time.Duration(len(machines))*off/(on+off)] {
		m.awayUntil = time.Duration(f.random.ExpFloat64() * float64(off))
	}
}
