package policy_test

import (
	"testing"
	"time"
)

func TestTasksOfMachinesThatSayTheyHaveNoWorkAreCopiedThoughOthersInputIsLate(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.enroll(150, 1)
	f.misbehave(f.enroll(20, 1), 1, hoard)
	late, j := f.enroll(1, 1)[0], f.submit(terms(500, 100))
	late.insistent = true
	for range 6 { // Only those who ask in those two steps hear of the delay.
		f.inputDelay = 2 * time.Second
		f.runFor(2 * f.step)
		f.inputDelay = 0
		f.runFor(10 * time.Second)
	}
	f.finish(j, time.Second)
}
