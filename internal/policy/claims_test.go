package policy_test

import (
	"bytes"
	"fmt"
	"math"
	"testing"
	"time"

	"capline/internal/kernel"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

func newCrowd(t *testing.T, seed uint64, owners int) (*fleet, []*machine) {
	f := newFleet(t, seed)
	f.takes(time.Second, 4*time.Second)
	crowd := f.enroll(owners, 1)
	f.vary(crowd, [2]int{1, 8}, [2]float64{0.5, 2})
	return f, crowd
}

// The forger has one machine keep each task and say that it is idle, so that a second gets it too. The first then gives it back
// for want of memory, claiming 1 TiB, and the second lies. Its accomplice claims 2 TiB, keeps its budget, and tells the same lie.
func TestTwoOwnersCannotChooseTheirCheckerByLyingAboutMemory(t *testing.T) {
	t.Parallel()
	var tried, accepted int
	for seed := range uint64(2) {
		f, _ := newCrowd(t, seed, 2000)
		forgers, accomplice := haste(f.enroll(1, 400)), haste(f.enroll(1, 1))[0]
		accomplice.cores, accomplice.memoryMiB = 8, 2<<20
		forgery := func(task ident.Task) []byte { return fmt.Appendf(nil, "forged %v", task) }
		first := map[ident.Task]*machine{}
		for _, m := range forgers {
			m.memoryMiB = 1 << 20
			m.behave = func(r *exchange.Report) bool {
				holder := first[r.Task]
				if holder != nil && holder != m {
					r.Sealed, holder.prompt = forgery(r.Task), true
					holder.reports = append(holder.reports, exchange.Report{Job: r.Job, Task: r.Task, Failure: exchange.NoRoom})
				}
				return holder != m
			}
		}
		accomplice.behave = func(r *exchange.Report) bool {
			if first[r.Task] != nil {
				r.Sealed = forgery(r.Task)
			}
			return true
		}
		f.granted = func(m *machine, g *kernel.Grant) {
			if task := g.Held().Task; !task.IsCombine() && m.enrollment == forgers[0].enrollment && first[task] == nil && len(first) < 30 {
				first[task] = m
			}
		}
		j := f.submit(terms(40_000, 200))
		f.runUntil(4*time.Minute, func() bool {
			accomplice.onlyLots = true
			return j.Ended()
		})
		tried += len(first)
		for task := range first {
			if page, _, _ := j.Results(task, 1); bytes.Contains(page, forgery(task)) {
				accepted++
			}
		}
		if !j.Ended() {
			t.Errorf("seed %d: %+v", seed, f.status(j))
		}
	}
	// By chance the accomplice checks one task in 2,000.
	if tried != 60 || accepted > 1 {
		t.Errorf("%d of %d forgeries were accepted", accepted, tried)
	}
}

func TestOneOwnerWhoGivesEverythingBackHoldsNoJob(t *testing.T) {
	t.Parallel()
	f, _ := newCrowd(t, 1, 2000)
	spoiler := haste(f.enroll(1, 1))
	spoiler[0].memoryMiB = 1 << 20
	f.misbehave(spoiler, 1, failWith(exchange.NoRoom))
	if s := f.finish(f.submit(terms(40_000, 200)), 2*time.Minute); s.Failed > 0 || spoiler[0].dealt == 0 {
		t.Errorf("%d groups failed, and the spoiler had %d tasks", s.Failed, spoiler[0].dealt)
	}
}

// Twenty owners take one fresh task each, keep the rest of their budget, and claim 64 cores and no time at all.
func TestFalseSpeedAtMostDoublesAnOwnersShareOfLots(t *testing.T) {
	t.Parallel()
	const honest, claimants = 2000, 20
	all, theirs := map[string]float64{}, map[string]float64{}
	for seed := range uint64(4) {
		f, crowd := newCrowd(t, seed, honest)
		f.step = 100 * time.Millisecond
		f.takes(2*time.Second, 20*time.Second)
		f.misbehave(crowd, 0.03, fail)
		them := f.enroll(claimants, 1)
		f.granted = func(m *machine, g *kernel.Grant) {
			kind := map[bool]string{false: "retries", true: "combines"}[g.Held().Task.IsCombine()]
			if g.From() != kernel.Won {
				return
			}
			if all[kind]++; m.enrollment > honest {
				theirs[kind]++
			}
		}
		j := f.submit(terms(40_000, 200))
		f.runUntil(30*time.Minute, func() bool {
			for _, m := range them {
				m.cores, m.pace, m.onlyLots = 64, exchange.Pace{Time: 1, Tasks: 96}, m.dealt > 0
			}
			return j.Ended()
		})
	}
	for _, name := range []string{"retries", "combines"} {
		even := all[name] * claimants / (honest + claimants)
		t.Logf("they got %.0f of %.0f %s: %.2f times an even share", theirs[name], all[name], name, theirs[name]/even)
		if even < 50 || theirs[name] > 2*even+2*math.Sqrt(2*even) {
			t.Errorf("they got %.0f %s, where %.0f is even", theirs[name], name, even)
		}
	}
}

// An owner can take only a card for which it is named, so this bounds its chance whatever it claims, times or fails. The spies do what
// gets them named most: each draws one card for its ticket, keeps the rest of its room, claims to be instant, and waits for the task that it wants.
func TestAnOwnerIsNamedForAChosenRetryOrCombineNoMoreOftenThanItCouldDrawAChosenGroup(t *testing.T) {
	t.Parallel()
	const owners, spies, groups, limit = 2000, 40, 40_000, 100
	type stretch struct{ combine, last bool }
	tasks, named := map[stretch]float64{}, map[stretch]float64{}
	for seed := range uint64(3) {
		f, crowd := newCrowd(t, seed, owners-spies)
		f.step = 50 * time.Millisecond
		f.misbehave(crowd, 0.03, fail)
		them := f.enroll(spies, 1)
		for _, m := range them {
			m.cores, m.pace = 1, exchange.Pace{Time: 1, Tasks: 96}
		}
		f.offers = func(m *machine) bool { return m.enrollment <= owners-spies || m.dealt == 0 }
		j, seen := f.submit(terms(groups, 2*limit)), map[kernel.Held]map[ident.Enrollment]bool{}
		f.changed = func(task kernel.Held) {
			for _, e := range j.View().Named(task.Task) {
				in := stretch{task.Task.IsCombine(), j.Counts().Accepted > groups*9/10}
				if seen[task] == nil {
					seen[task] = map[ident.Enrollment]bool{}
					tasks[in]++
				}
				if e > owners-spies && !seen[task][e] {
					seen[task][e] = true
					named[in]++
				}
			}
		}
		f.finish(j, 10*time.Minute)
	}
	for in, n := range tasks {
		chance := named[in] / n / spies
		t.Logf("%+v: an owner was named for %.2f%% of %.0f tasks", in, 100*chance, n)
		if chance == 0 || chance > 2.0*limit/groups {
			t.Errorf("%+v: the bound is %.2f%%", in, 200.0*limit/groups)
		}
	}
}
