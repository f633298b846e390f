package policy_test

import (
	"testing"
	"time"

	"capline/internal/kernel"
	"capline/internal/proto/exchange"
	"capline/internal/proto/job"
)

// fewLarge has some slow owners who give back every twenty-fifth group for its size, and quick ones who reach the limit first.
func fewLarge(t *testing.T, seed uint64, small, large int, groups, most uint32) (*fleet, *kernel.Job) {
	f := newFleet(t, seed)
	f.step = 100 * time.Millisecond
	laptops := lend(f.enroll(small, 1), 384)
	f.vary(laptops, [2]int{1, 1}, [2]float64{0.1, 0.1})
	f.misbehave(laptops, 1, onGroups(func(group uint32) bool { return group%25 == 24 }, failWith(exchange.NoRoom)))
	f.vary(f.enroll(large, 1), [2]int{4, 4}, [2]float64{4, 4})
	asked := terms(groups, most)
	asked.Combine = false
	return f, f.submit(asked)
}

func TestTheLimitRisesForGroupsThatOnlyFullOwnersFit(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ small, large int }{{8, 4}, {8, 2}, {2, 8}, {1, 9}, {40, 3}} {
		for seed := range uint64(4) {
			f, j := fewLarge(t, seed, c.small, c.large, 200, 100)
			var highest uint32
			f.runUntil(20*time.Minute, func() bool {
				highest = max(highest, j.Limit())
				return j.Ended() || f.status(j).State == job.Held
			})
			// Eight groups take two reads each.
			if s := f.status(j); s.State != job.Finished || highest > 50+uint32(16/c.large)+2 {
				t.Errorf("%+v, seed %d: the job is %s after %d reads, and its limit has been %d: %s", c, seed, s.State, s.Reads, highest, s.Reason)
			}
		}
	}
}

func TestNoLimitRisesForLargeGroupsThatCouldNotFinishAnyway(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		large int
		most  uint32
	}{{1, 100}, {2, 12}} {
		f, j := fewLarge(t, 1, 200, c.large, 400, c.most)
		if f.runFor(20 * time.Minute); f.status(j).State != job.Held || j.Limit() != c.most/2 {
			t.Errorf("%+v: the job is %s at a limit of %d", c, f.status(j).State, j.Limit())
		}
	}
}

func TestAFewOwnersWhoClaimThatGroupsAreLargeRaiseNoLimit(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		f := newFleet(t, seed)
		f.step = 100 * time.Millisecond
		f.vary(f.enroll(10, 1), [2]int{1, 1}, [2]float64{0.1, 0.1})
		liars := lend(f.enroll(7, 1), 64<<10)
		f.vary(liars, [2]int{1, 1}, [2]float64{0.2, 0.2})
		f.misbehave(liars, 1, onGroups(func(group uint32) bool { return group%10 == 9 }, failWith(exchange.NoRoom)))
		f.vary(lend(f.enroll(2, 1), 128<<10), [2]int{4, 4}, [2]float64{4, 4})
		asked := terms(200, 100)
		asked.Combine = false
		j := f.submit(asked)
		if f.runUntil(20*time.Minute, func() bool { return j.Ended() || j.Limit() > 50 }); !j.Ended() {
			t.Errorf("seed %d: the job is %s at a limit of %d", seed, f.status(j).State, j.Limit())
		}
	}
}
