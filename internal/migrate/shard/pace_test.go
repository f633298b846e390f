package shard_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"capline/internal/migrate/job"
	"capline/internal/migrate/shard"
	"capline/internal/migrate/shard/shardtest"
	"capline/internal/proto/ident"
)

// longestHand runs a job of log-uniform tasks for a while, and returns the most work that any machine held at once.
func longestHand(f *shardtest.Fleet, shortest, longest time.Duration, storeDown func(time.Duration) bool) (most time.Duration) {
	f.Step = 10 * time.Millisecond
	f.Work = func(id ident.Task) time.Duration {
		return time.Duration(float64(shortest) * math.Pow(float64(longest/shortest), rand.New(rand.NewPCG(1, uint64(id))).Float64()))
	}
	f.Submit(shardtest.Terms(20000, 200))
	f.RunUntil(20*time.Second, func() bool {
		f.StoreDown = storeDown(f.Now)
		for _, m := range f.Machines {
			var work time.Duration
			for _, grant := range m.Hand() {
				work += f.Work(grant.Task)
			}
			most = max(most, work)
		}
		return false
	})
	return most
}

// underBothRules demands that hands stay short under the latest rules, in a case where the first rules show that they might not.
func underBothRules(t *testing.T, limit time.Duration, run func(*shardtest.Fleet) time.Duration) {
	t.Helper()
	for _, rules := range []shard.Rules{1, shard.LatestRules} {
		f := shardtest.New(1)
		f.Rules = rules
		if most := run(f); most <= limit != (rules == shard.LatestRules) {
			t.Errorf("under rules %d the longest hand was %v of work, against a limit of %v", rules, most, limit)
		}
	}
}

func TestTheQuickTasksOfAnUnevenJobDoNotBringHugeHands(t *testing.T) {
	underBothRules(t, 25*time.Second, func(f *shardtest.Fleet) time.Duration {
		f.Enroll(1000, 1)
		return longestHand(f, time.Millisecond, 5*time.Second, func(time.Duration) bool { return false })
	})
}

func TestAnOutageOfTheStoreDoesNotMakeLongTasksLookInstant(t *testing.T) {
	underBothRules(t, 10*time.Second, func(f *shardtest.Fleet) time.Duration {
		for _, m := range f.Enroll(1000, 1) {
			m.AwayUntil = time.Duration(f.Rand.Int64N(int64(10 * time.Second)))
		}
		return longestHand(f, time.Second, 5*time.Second, func(now time.Duration) bool { return now > 6*time.Second && now < 12*time.Second })
	})
}

func TestStragglersDoNotPutOffEachOthersDeadlines(t *testing.T) {
	tail := func(rules shard.Rules) time.Duration {
		f := shardtest.New(1)
		f.Rules, f.Work = rules, fixedWork(time.Second)
		f.Enroll(2000, 1)
		j := f.Submit(shardtest.Terms(10000, 200))
		f.RunUntil(time.Minute, func() bool { return j.Status().Grants >= 19000 })
		for _, m := range f.Machines[:1000] {
			m.AwayUntil = f.Now + time.Duration(f.Rand.ExpFloat64()*float64(10*time.Second))
		}
		left := f.Now
		finish(t, f, j, time.Hour)
		return f.Now - left
	}
	if first, latest := tail(1), tail(shard.LatestRules); latest > 20*time.Second || first < 40*time.Second {
		t.Errorf("the job ended %v after its machines left, and %v under the first rules", latest, first)
	}
}

func TestMachinesThatAreFarQuickerThanTheRestAreKeptBusy(t *testing.T) {
	f := shardtest.New(1)
	f.Work = fixedWork(2 * time.Second)
	f.Enroll(300, 1)
	for _, m := range f.Enroll(10, 1) {
		m.Speed = 1000
	}
	finish(t, f, f.Submit(shardtest.Terms(100_000, 100_000)), 2*time.Minute)
}

func TestTheTimesOfLiarsDoNotBringOthersHugeHands(t *testing.T) {
	underBothRules(t, 20*time.Second, func(f *shardtest.Fleet) (most time.Duration) {
		const work = 2400 * time.Millisecond
		f.Step, f.Work = 10*time.Millisecond, fixedWork(work)
		honest := f.Enroll(255, 1)
		for _, m := range honest {
			m.AwayUntil = 400*time.Millisecond + time.Duration(f.Rand.Int64N(int64(work)))
		}
		for _, m := range f.Enroll(19, 6) {
			m.Speed, m.Misbehave = 10_000, lie(f)
		}
		j := f.Submit(shardtest.Terms(8000, 800))
		f.RunUntil(20*time.Second, func() bool {
			if status := j.Status(); status.Hold == job.HoldFailing {
				f.Apply(shard.AppendResume(nil, j.Order().ID, status.Notice))
			}
			for _, m := range honest {
				most = max(most, work*time.Duration(len(m.Hand())))
			}
			return false
		})
		return most
	})
}
