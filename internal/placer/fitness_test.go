package placer

import (
	"testing"
	"time"

	"capline/internal/placer/bids"
)

func TestAPlacerIsUnfitWhileItsClockIsLateAndCrowdedWhileItsAnswersAre(t *testing.T) {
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
	now += overloadDelay
	expect(false, "before a late tick")
	run(overloadedFor / 2)
	expect(false, "after a late tick")
	run(overloadedFor)
	expect(true, "once it has caught up")
	before := f.crowded(now)
	f.noteAnswer(overloadDelay, now)
	if expect(true, "after a late answer"); before || !f.crowded(now) || f.crowded(now+overloadedFor) {
		t.Error("it is crowded other than for a while after a late answer")
	}
}
