package policy_test

import (
	"slices"
	"testing"
	"time"

	"capline/internal/kernel"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

func labelsOnly(groups uint32) job.Terms {
	t := terms(groups, groups)
	t.Combine = false
	return t
}

// A first result takes both cards of one group, which is about the root of the deck's size in draws.
func TestLargeJobsShareASmallFleetWhetherOrNotTheyHaveAResult(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		f := newFleet(t, seed)
		f.takes(20*time.Millisecond, 40*time.Millisecond)
		all := f.enroll(2, 1)
		f.vary(all, [2]int{2, 2}, [2]float64{1, 1})
		away(f, all, true)
		var jobs []*kernel.Job
		for range 16 {
			jobs = append(jobs, f.submit(labelsOnly(20_000)))
		}
		away(f, all, false)
		f.runFor(time.Minute)
		var grants []uint64
		for _, j := range jobs {
			grants = append(grants, j.Counts().Grants)
		}
		if slices.Sort(grants); 2*grants[0] < grants[len(grants)-1] {
			t.Errorf("seed %d: the jobs' grants are %v", seed, grants)
		}
	}
}

func TestAJobOfLongTasksTakesAboutItsShareBeforeItsFirstResult(t *testing.T) {
	t.Parallel()
	for _, liars := range []int{0, 1} {
		f := newFleet(t, 1)
		all := f.enroll(8, 1)
		quick := f.submit(labelsOnly(200_000))
		f.runFor(time.Minute)
		long, usual := f.submit(labelsOnly(20_000)), f.work
		f.work = func(id ident.Job, task ident.Task) time.Duration {
			if id == long.Order().ID {
				return 20 * time.Second
			}
			return usual(id, task)
		}
		f.misbehave(all[:liars], 1, func(m *machine, r *exchange.Report) bool { return r.Job == quick.Order().ID || lie(m, r) })
		var spent time.Duration
		f.granted = func(m *machine, g *kernel.Grant) {
			isLong := g.Order().ID == long.Order().ID
			if m.hasty = isLong && slices.Contains(all[:liars], m); isLong && !m.hasty {
				spent += 20 * time.Second
			}
		}
		f.runFor(3 * time.Minute)
		if whole := time.Duration(len(all)-liars) * 3 * time.Minute; spent > whole*2/3 || liars == 0 && spent < whole/3 {
			t.Errorf("with %d liars it took %v of the others' %v", liars, spent, whole)
		}
	}
}
