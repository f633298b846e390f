package policy_test

import (
	"testing"
	"time"

	"capline/internal/proto/exchange"
	"capline/internal/proto/job"
)

// The first owners to come use up their room, and most of the others on the parked group. So few are left to run and combine it.
func TestAResumedTaskLeavesOwnersWithRoomToCombineIt(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		f := newFleet(t, seed)
		f.takes(ms, ms)
		broken := true
		f.misbehave(f.enroll(22, 1), 1, onGroups(func(group uint32) bool { return group == 0 && broken }, failWith(exchange.Disowned)))
		for _, m := range f.machines[4:] {
			m.awayUntil = time.Second
		}
		j := f.submit(terms(6, 6))
		f.held(j, job.HoldParked, 10*time.Minute)
		broken = false
		f.resume(j, false)
		if s := f.finish(j, time.Minute); s.Limit != 3 {
			t.Errorf("seed %d: the limit is %d", seed, s.Limit)
		}
	}
}
