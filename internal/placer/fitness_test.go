package placer

import (
	"testing"
	"time"

	"capline/internal/placer/bids"
)

func TestAPlacerIsUnfitWhileItsClockIsLateAndOnlyCrowdedInAnOverload(t *testing.T) {
	var f fitness
	var now bids.Moment
	run := func(d time.Duration) {
		for end := now + d; now < end; f.judge(true, now) {
			now += bids.TickEvery
		}
	}
	expect := func(fit bool, when string) {
		t.Helper()
		if f.holds(now) != fit {
			t.Errorf("%s, fit is %v", when, !fit)
		}
	}
	run(time.Second)
	expect(true, "with all well")
	now += behindAfter
	expect(false, "before a late tick")
	run(behindFor / 2)
	expect(false, "after a late tick")
	run(behindFor)
	expect(true, "once it has caught up")
	f.readingSince.Store(int64(now))
	run(behindAfter)
	expect(false, "in a long round of reading")
	f.readingSince.Store(0)
	run(behindFor)
	before := f.crowded(now)
	f.overloaded.Store(true)
	if expect(true, "in an overload"); before || !f.crowded(now) {
		t.Error("it is crowded other than in an overload")
	}
}

func TestCrowdingLengthensTheQuietInProportionToTheMachines(t *testing.T) {
	for machines, want := range map[int][2]time.Duration{50: {5, 20}, 3000: {15, 60}, 5000: {25, 90}, 10_000: {90, 90}, 100_000: {90, 90}} {
		if got := [2]time.Duration{quietFor(machines, false) / time.Second, quietFor(machines, true) / time.Second}; got != want {
			t.Errorf("%d machines keep quiet for %d s, want %d", machines, got, want)
		}
	}
}
