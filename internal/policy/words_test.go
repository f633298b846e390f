package policy_test

import (
	"math"
	"testing"
	"time"

	"capline/internal/proto/exchange"
)

func TestOneMachinesWordOnItsTimesHoldsUpNoJob(t *testing.T) {
	t.Parallel()
	for _, speed := range []float64{1, 0.01} {
		f := newFleet(t, 1)
		f.takes(20*time.Millisecond, 60*time.Millisecond)
		f.vary(f.enroll(19, 1), [2]int{1, 1}, [2]float64{0.5, 2})
		odd := f.enroll(1, 1)[0]
		odd.cores, odd.speed = 8, speed
		odd.behave = func(r *exchange.Report) bool {
			r.WorkedMicros = math.MaxUint64
			return true
		}
		f.finish(f.submit(terms(4000, 2000)), 90*time.Second)
	}
}

// The policy takes its number for new, and the kernel for spent.
func TestAMachineWhoseAnswersDrawNothingKeepsNoLot(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.enroll(19, 1)
	odd := f.enroll(1, 1)[0]
	j := f.submit(terms(1000, 500))
	f.runUntil(time.Minute, func() bool { return j.Counts().Combines > 100 })
	odd.cores, odd.insistent, odd.wraps = 60, true, true
	f.finish(j, 2*time.Minute)
}
