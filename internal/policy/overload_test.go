package policy_test

import (
	"testing"
	"time"

	"capline/internal/kernel/roster"
	"capline/internal/proto/job"
)

func TestInputThatWaitsAtThePlacersIsNotLateAndMakesFewCopiesIfTheyHideIt(t *testing.T) {
	t.Parallel()
	reads := func(delay time.Duration, coy bool) float64 {
		f, _ := newCrowd(t, 1, 1000)
		f.step = 50 * time.Millisecond
		j := f.submit(terms(20_000, 400))
		f.runUntil(time.Hour, func() bool { return j.FreshLeft() < 10_000 })
		f.inputDelay, f.coy = delay, coy
		f.finish(j, 10*time.Minute)
		return f.readsPerGroup(j)
	}
	// Even with no delay a few slow machines are copied at the end.
	if prompt, told, hidden := reads(0, false), reads(40*time.Second, false), reads(40*time.Second, true); told > min(prompt, 4.01) || hidden > 4.05 {
		t.Errorf("%.4f reads a group with no delay, %.4f with one that placers tell of, and %.4f with one that they hide", prompt, told, hidden)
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
