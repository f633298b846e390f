package policy_test

import (
	"testing"
	"time"
)

func TestHeldJobsTakeNoEffortFromALargeOnesLots(t *testing.T) {
	t.Parallel()
	took := map[int]time.Duration{}
	for _, held := range []int{0, 200} {
		f := newFleet(t, 1)
		f.step = 50 * ms
		f.vary(f.enroll(2000, 1), [2]int{2, 8}, usual)
		f.submitMany(held, terms(1000, 1))
		began := f.now
		f.finish(f.submit(terms(60_000, 300)), 10*time.Minute)
		took[held] = f.now - began
	}
	if took[200] > 3*took[0]/2 {
		t.Errorf("by the jobs that were held beside it, it took %v", took)
	}
}

// Groups of a megabyte make the window as narrow as it gets.
func TestFastOwnersOfANarrowWindowAreKeptBusy(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.step, f.groupBytes = 50*ms, 1<<20
	f.takes(20*time.Second, 60*time.Second)
	f.vary(f.enroll(1000, 1), [2]int{4, 4}, [2]float64{1, 1})
	f.vary(f.enroll(200, 1), single, [2]float64{40, 40})
	j := f.submit(terms(40_000, 640))
	f.runFor(time.Minute)
	before := j.FreshLeft()
	f.runFor(30 * time.Second)
	// The fleet can do 330 tasks a second.
	if rate := (before - j.FreshLeft()) / 30; rate < 290 {
		t.Errorf("%d cards were drawn a second", rate)
	}
}
