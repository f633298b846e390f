package policy_test

import (
	"testing"
	"time"

	"capline/internal/kernel"
	"capline/internal/kernel/roster"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

func TestInputThatWaitsAtThePlacersIsNotLateAndMakesFewCopiesIfTheyHideIt(t *testing.T) {
	t.Parallel()
	// A few slow machines are copied at the end even with no delay, so copies of tasks that nobody has received are counted apart.
	for coy, mostReads := range map[bool]float64{false: 4.01, true: 4.05} {
		f, _ := newCrowd(t, 1, 1000)
		f.step = 50 * time.Millisecond
		j := f.submit(terms(20_000, 400))
		readers, arrives, premature := map[ident.Task]int{}, map[ident.Task]time.Duration{}, 0
		f.granted = func(_ *machine, g *kernel.Grant) {
			task := g.Held().Task
			if readers[task]++; readers[task] == 1 {
				arrives[task] = f.now + f.inputDelay
			} else if readers[task] > 2 && f.now < arrives[task] {
				premature++
			}
		}
		f.runUntil(time.Hour, func() bool { return j.FreshLeft() < 10_000 })
		f.inputDelay, f.coy = 40*time.Second, coy
		if f.finish(j, 10*time.Minute); f.readsPerGroup(j) > mostReads || premature > 0 && !coy {
			t.Errorf("coy %v: %.3f reads a group, and %d copies of tasks whose input was waiting", coy, f.readsPerGroup(j), premature)
		}
	}
}

// For two minutes the placers offer only the bids of a few large owners, who soon have no allowance.
func TestFewBidsWidenNoWindowRaiseNoLimitAndMakeNoCopies(t *testing.T) {
	t.Parallel()
	f, _ := newCrowd(t, 2, 2000)
	f.step = 50 * time.Millisecond
	farms := f.enroll(5, 40)
	j := f.submit(terms(40_000, 200))
	f.runUntil(time.Hour, func() bool { return j.Counts().Accepted > 5000 })
	window, _ := j.Window()
	f.offers = func(m *machine) bool { return m.enrollment >= farms[0].enrollment }
	f.runFor(2 * time.Minute)
	if now, _ := j.Window(); now != window || j.Limit() != 100 || f.status(j).State != job.Running || j.FreshLeft() == 0 {
		t.Fatalf("the window went from %d to %d: %+v", window, now, f.status(j))
	}
	f.offers = nil
	if f.finish(j, 2*time.Minute); f.readsPerGroup(j) > 4.02 {
		t.Errorf("%.3f reads a group", f.readsPerGroup(j))
	}
}

func TestAWindowWidensWhenTheOwnersWhoAreLeftCannotMoveIt(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3)
	f.enroll(150, 1)
	leavers := f.enroll(1000, 1)
	asked := terms(40_000, 400)
	asked.Combine = false
	away(f, f.machines[:150], true)
	j := f.submit(asked)
	f.runUntil(time.Hour, func() bool { return j.FreshLeft() < 20_000 })
	for _, m := range leavers {
		f.drop(m, time.Hour)
	}
	away(f, f.machines[:150], false)
	f.setPresence(leavers, roster.Seen)
	if f.finish(j, 5*time.Minute); j.Limit() != 200 {
		t.Errorf("the limit is %d", j.Limit())
	}
}

// The placers offer no bid unasked, as when machines that are at work keep all their credit, but they do put calls through.
func TestAJobWhoseBidsAreNotOfferedGoesOnSlowlyAndBlamesNobody(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.step, f.inputDelay = 100*time.Millisecond, 700*time.Millisecond
	for _, m := range f.enroll(30, 1) {
		m.onlyLots = true
	}
	j := f.submit(terms(8, 8))
	if f.finish(j, 15*time.Minute); j.Limit() != 4 {
		t.Errorf("the limit is %d", j.Limit())
	}
}

// Where the delay does not last to the end, copies overtake the first attempts.
func TestElectionsRenewNoBudgetForCopies(t *testing.T) {
	t.Parallel()
	for run := range uint64(24) {
		seed, lasts := run%12, run < 12
		f, _ := newCrowd(t, seed, 300)
		f.step = 100 * time.Millisecond
		j := f.submit(terms(2000, 400))
		f.runUntil(time.Hour, func() bool { return j.FreshLeft() < 1000 })
		f.inputDelay, f.coy = 100*time.Second, true
		tenure := 20 * time.Second
		if lasts && seed%2 == 0 {
			tenure = 30 * time.Second
		}
		for range 4 {
			f.runFor(tenure)
			f.failOver()
		}
		if !lasts {
			f.inputDelay = 0
		}
		f.ends(j, 10*time.Minute)
		if f.readsPerGroup(j) > 4.04 {
			t.Errorf("run %d: %.3f reads a group", run, f.readsPerGroup(j))
		}
	}
}
