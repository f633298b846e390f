package policy_test

import (
	"testing"
	"time"
)

// One shard's stall has the placers tell every shard that input waits, just as a small job is dealt.
func TestADelayThatHasPassedExcusesNoMachineThatLeavesLater(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.step = 100 * ms
	f.takes(10*time.Second, 20*time.Second)
	machines := f.enroll(3000, 1)
	f.inputDelay = 25 * time.Second
	j := f.submit(terms(500, 10))
	f.runUntil(time.Minute, func() bool { return j.FreshLeft() == 0 })
	f.inputDelay = 0
	for i := 0; i < len(machines); i += 10 {
		f.drop(machines[i], time.Hour)
	}
	f.finish(j, 110*time.Second)
}
