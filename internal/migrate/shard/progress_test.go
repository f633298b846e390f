package shard_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"capline/internal/kernel/roster"
	"capline/internal/migrate/job"
	"capline/internal/migrate/shard/shardtest"
)

func randomTerms(r *rand.Rand) job.Terms {
	groups := 1 + r.Uint32N(1<<(2+r.IntN(9)))
	terms := shardtest.Terms(groups, max(1, groups/(1+r.Uint32N(30))))
	terms.Checks, terms.Combine = 1+r.Uint32N(4)/3, r.IntN(4) > 0
	terms.MergeMargin = min(r.Uint32N(3), terms.Cap)
	return terms
}

// enrollUneven adds owners whose speeds differ a hundredfold, which leaves the last headroom with a few of them.
func enrollUneven(f *shardtest.Fleet, owners int) {
	for range owners {
		for _, m := range f.Enroll(1, 1+f.Rand.IntN(1<<f.Rand.IntN(5))) {
			m.Speed = 0.5 + 3*f.Rand.Float64()
		}
	}
}

func TestExactlyEnoughOwnersFinishAndOneFewerIsHeldUnread(t *testing.T) {
	for seed := range uint64(400) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			f := shardtest.New(seed)
			terms := randomTerms(f.Rand)
			needed := terms.Plan(0).OwnersNeeded
			missing := 1 + f.Rand.IntN(needed)
			enrollUneven(f, needed-missing)
			j := f.Submit(terms)
			f.RunFor(2 * time.Second)
			if status := hold(t, f, j, job.HoldOwners); status.OwnersMissing != missing || status.Reads > 0 {
				t.Fatalf("%d owners are missing, but the status is %+v", missing, status)
			}
			enrollUneven(f, missing)
			status := finish(t, f, j, 30*time.Minute)
			if want := terms.Plan(needed).Reads; status.Reads != want {
				t.Errorf("%d reads, and a clean run takes %d", status.Reads, want)
			}
			checkResults(t, j)
		})
	}
}

func TestTheReferenceJobNeeds803OwnersAnd1603ToKeepItsMargin(t *testing.T) {
	plan := shardtest.Terms(600_000, 3000).Plan(22_000)
	if plan.OwnersNeeded != 803 || plan.OwnersForMargin != 1603 || plan.Limit != 1500 {
		t.Errorf("%+v", plan)
	}
}

func TestTheLimitLiftsOnlyWhenTheJobCannotFinishAtHalfTheCap(t *testing.T) {
	for owners, want := range map[int]uint32{43: 100, 82: 100, 83: 50} {
		f := shardtest.New(1)
		f.Enroll(owners, 2)
		status := finish(t, f, f.Submit(shardtest.Terms(1000, 100)), time.Hour)
		if status.Limit != want || status.Lifted != (want == 100) || status.LargestExposure > want {
			t.Errorf("with %d owners: %+v", owners, status)
		}
	}
}

func TestAChosenMarginIsHeldToAndNeverLifted(t *testing.T) {
	f := shardtest.New(1)
	f.Enroll(60, 1)
	terms := shardtest.Terms(1000, 100)
	terms.MergeMargin = 2
	if status := hold(t, f, f.Submit(terms), job.HoldOwners); status.OwnersMissing != 23 || status.Limit != 50 {
		t.Errorf("%+v", status)
	}
}

func TestAJobWhoseOwnersLeaveIsHeldAndTheOwnersItAsksForFinishIt(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			f := shardtest.New(seed)
			machines := f.Enroll(46, 1)
			j := f.Submit(shardtest.Terms(400, 40))
			f.RunFor(time.Duration(f.Rand.IntN(600)) * time.Millisecond)
			for _, m := range machines[20:] {
				m.AwayUntil = 100 * time.Hour
				f.SetPresence(m.Enrollment, roster.Presence(seed%2))
			}
			f.RunFor(job.LostAfter + 100*time.Second)
			status := hold(t, f, j, job.HoldOwners)
			if !strings.Contains(status.Reason, fmt.Sprint(status.OwnersMissing, " more owners")) {
				t.Errorf("the reason does not give the number: %+v", status)
			}
			f.Enroll(status.OwnersMissing, 1)
			finish(t, f, j, time.Hour)
			checkResults(t, j)
		})
	}
}

func TestOnlyTermsThatNoFleetCouldMeetAreRefused(t *testing.T) {
	strict := shardtest.Terms(1000, 2)
	strict.MergeMargin = 3
	if shardtest.Terms(150, 0).Refusal() == "" || strict.Refusal() == "" || shardtest.Terms(1000, 1).Refusal() != "" {
		t.Error("want a refusal exactly where an owner could be dealt no group")
	}
}

func TestJobsShareTheFleetsTimeByWeight(t *testing.T) {
	f := shardtest.New(1)
	f.Enroll(200, 1)
	light, heavy := shardtest.Terms(100_000, 10_000), shardtest.Terms(100_000, 10_000)
	heavy.Weight = 3
	a, b := f.Submit(light), f.Submit(heavy)
	f.RunFor(time.Minute)
	if ratio := float64(b.Status().Grants) / float64(a.Status().Grants); ratio < 2.6 || ratio > 3.4 {
		t.Errorf("weights of 3 to 1 gave grants of %.2f to 1", ratio)
	}
}
