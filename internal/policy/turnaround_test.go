package policy_test

import (
	"testing"
	"time"
)

func TestATurnaroundFollowsHowLongTheQuickestJobsTasksAreOut(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.takes(time.Millisecond, time.Millisecond)
	f.enroll(300, 1)
	f.submit(terms(2_000_000, 100_000))
	f.inputDelay = time.Second
	f.runFor(10 * time.Second)
	if got := f.p.Turnaround(); got < f.inputDelay || got > 4*f.inputDelay {
		t.Errorf("tasks of 1 ms whose input takes %v have a turnaround of %v", f.inputDelay, got)
	}
	f.inputDelay = 0
	f.runFor(3 * time.Second)
	if got := f.p.Turnaround(); got > 200*time.Millisecond {
		t.Errorf("the turnaround is still %v once input is prompt", got)
	}
	f.inputDelay = time.Second
	f.runFor(5 * time.Second)
	f.open(terms(1000, 100))
	f.runFor(f.step)
	if got := f.p.Turnaround(); got > 200*time.Millisecond {
		t.Errorf("a new job waits for rounds that suit a turnaround of %v", got)
	}
}

func TestATurnaroundRunsAheadOfAJobsAgeWhileItsTasksAreStillOut(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.takes(time.Minute, time.Minute)
	f.enroll(300, 1)
	f.submit(terms(1000, 100))
	if f.runFor(2 * time.Second); f.p.Turnaround() < 5*time.Second {
		t.Errorf("after 2 s with no result the turnaround is %v", f.p.Turnaround())
	}
}

func TestAJobThatCannotStartShortensNoRound(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.takes(5*time.Second, 5*time.Second)
	f.enroll(50, 1)
	f.submit(terms(10_000, 5000))
	f.submit(terms(1000, 1))
	f.runFor(time.Minute)
	if got := f.p.Turnaround(); got < 4*time.Second {
		t.Errorf("tasks of 5 s have a turnaround of %v", got)
	}
}
