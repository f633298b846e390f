package policy_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"capline/internal/kernel/roster"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

func enrollmentsOf(machines []*machine) (enrollments []ident.Enrollment) {
	for _, m := range machines {
		enrollments = append(enrollments, m.enrollment)
	}
	return enrollments
}

func (f *fleet) tag(machines []*machine, tags job.Tags) {
	f.change(feed.Update{Tags: []feed.Tagged{{IDs: enrollmentsOf(machines), Tags: tags}}})
}

func TestTheLimitAndTheHoldCountOnlyOwnersWhoMayRead(t *testing.T) {
	t.Parallel()
	for _, byTag := range []bool{true, false} {
		f, asked := newFleet(t, 1), terms(500, 100)
		others, readers := f.enroll(300, 1), f.enroll(20, 1)
		if f.tag(readers, "nda"); byTag {
			asked.Readers.Require = "nda"
		} else {
			asked.Readers.Exclude = job.EnrollmentsOf(enrollmentsOf(others)...)
		}
		j := f.submit(asked)
		missing := f.held(j, job.HoldOwners, time.Minute).OwnersMissing
		if missing != asked.Plan(len(readers)).OwnersMissing || j.Counts().Reads > 0 {
			t.Fatalf("the job asks for %d owners, after %d reads", missing, j.Counts().Reads)
		}
		f.tag(f.enroll(missing, 1), "nda")
		f.finish(j, 10*time.Minute)
	}
}

// The kernel takes an owner off the list for lots when it loses the tag, and the policy must notice that.
func TestOwnersWhoGetATagBackAreDrawnAgain(t *testing.T) {
	t.Parallel()
	f, ms := fourOwners(t, 1)
	asked := terms(100, 100)
	asked.Readers.Require = "nda"
	f.tag(ms, "nda")
	ms[0].awayUntil, ms[1].awayUntil = time.Hour, time.Hour
	j := f.submit(asked)
	f.runUntil(time.Minute, func() bool { return j.Counts().Accepted == 100 })
	if !f.runUntil(time.Minute, func() bool { return len(j.View().Listed()) == 4 }) {
		t.Fatal("the owners were never listed")
	}
	f.tag(ms[:2], "")
	f.tag(ms[:2], "nda")
	f.runFor(time.Second)
	f.runFor(time.Minute)
	ms[0].awayUntil, ms[1].awayUntil = 0, 0
	f.finish(j, 10*time.Minute)
}

func TestAJobFinishesThoughTagsComeAndGoAndLeadersChange(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		f, dice := newFleet(t, seed), rand.New(rand.NewPCG(seed, 2))
		ms, asked := f.enroll(4+dice.IntN(20), 1), terms(200, 200)
		f.enroll(dice.IntN(40), 1)
		asked.Readers.Require = "nda"
		f.tag(ms, "nda")
		j := f.submit(asked)
		for range 12 {
			f.runFor(time.Duration(dice.IntN(5000)) * time.Millisecond)
			f.tag(ms[dice.IntN(len(ms)):], []job.Tags{"", "nda"}[dice.IntN(2)])
			if dice.IntN(6) == 0 {
				f.failOver()
			}
		}
		f.tag(ms, "nda")
		f.finish(j, 20*time.Minute)
	}
}

func TestTheTasksOfAnOwnerWhoLosesItsTagGoToOthers(t *testing.T) {
	t.Parallel()
	f, asked := newFleet(t, 1), terms(200, 200)
	ms := f.enroll(8, 1)
	asked.Readers.Require = "nda"
	f.tag(ms, "nda")
	f.misbehave(ms[:1], 1, hoard)
	j := f.submit(asked)
	f.runUntil(time.Minute, func() bool { return j.Exposure(ms[0].enrollment) > 0 })
	f.tag(ms[:1], "")
	f.finish(j, 20*time.Minute)
}

func TestTheLimitRisesAfterAnHourUnlessMostOwnersWithTheTagAreAway(t *testing.T) {
	t.Parallel()
	for away, rises := range map[int]bool{45: true, 90: false} {
		f, asked := newFleet(t, 1), terms(400, 40)
		f.enroll(300, 1)
		ms := f.enroll(away+50, 1)
		f.step, asked.Readers.Require = time.Second, "nda"
		f.tag(ms, "nda")
		cutOff(ms[:away])
		f.setPresence(ms[:away], roster.Seen)
		j := f.submit(asked)
		if f.runFor(75 * time.Minute); (j.Limit() > asked.FirstLimit()) != rises {
			t.Errorf("with %d away the job is %+v", away, f.status(j))
		}
	}
}

func TestTheLimitRisesAtOnceIfTooFewOwnersKeepTheTag(t *testing.T) {
	t.Parallel()
	f, asked := newFleet(t, 1), terms(400, 40)
	cutOff(f.enroll(300, 1)) // They work for other shards.
	f.takes(2*time.Second, 2*time.Second)
	ms := f.enroll(100, 1)
	asked.Readers.Require = "nda"
	f.tag(ms, "nda")
	j := f.submit(asked)
	f.runUntil(time.Minute, func() bool { return j.Counts().Grants > 0 })
	f.tag(ms[:40], "")
	if s := f.finish(j, 15*time.Minute); !s.Lifted {
		t.Errorf("the job is %+v", s)
	}
}

func TestNoLimitRisesWhileMostOwnersWithTheTagAreUnheardAmongOthersWhoAreHeard(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		f, all := tightFleet(t, seed)
		f.enroll(3*len(all), 1)
		asked := terms(400, 200)
		asked.Readers.Require = "nda"
		f.tag(all, "nda")
		j := f.submit(asked)
		f.watchLimit(j, 100)
		f.runFor(time.Duration(10+f.random.IntN(40)) * f.step)
		cutOff(all[f.random.IntN(len(all)/2):])
		f.runFor(time.Duration(150+f.random.IntN(300)) * time.Second)
		away(f, all, false)
		f.ends(j, 10*time.Minute)
	}
}

func TestTheLimitRisesForHoardersThoughOwnersWithoutTheTagAreUnheard(t *testing.T) {
	t.Parallel()
	f, asked := newFleet(t, 1), terms(400, 40)
	f.step, asked.Readers.Require = 200*time.Millisecond, "nda"
	cutOff(f.enroll(300, 1)) // They work for other shards.
	f.takes(2*time.Second, 2*time.Second)
	ms := f.enroll(93, 1)
	f.tag(ms, "nda")
	f.misbehave(ms[:30], 1, hoard)
	if s := f.finish(f.submit(asked), 20*time.Minute); !s.Lifted {
		t.Errorf("the job is %+v", s)
	}
}
