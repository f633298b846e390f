package placer

import (
	"testing"
	"time"

	"capline/internal/placer/lottery"
)

func TestAPlacerIsUnfitWhileItsClockOrItsAnswersAreLate(t *testing.T) {
	var f fitness
	var now lottery.Moment
	run := func(d time.Duration) {
		for end := now + d; now < end; f.judge(true, now) {
			now += lottery.TickEvery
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
	f.noteDelay(overloadDelay, now)
	expect(false, "after a late answer")
}
