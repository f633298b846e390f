package policy_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"capline/internal/proto/exchange"
	"capline/internal/proto/job"
)

func TestASoundJobFinishesAmongBadMachines(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name      string
		good, bad int
		share     float64
		how       func(*machine, *exchange.Report) bool
		reads     float64
	}{
		{"a few always fail", 1000, 60, 1, fail, 4.1},
		{"half always fail", 1000, 1000, 1, fail, 5.5},
		{"most always fail", 1000, 2000, 1, fail, 7},
		{"half fail three times in five", 1000, 1000, 0.6, fail, 6.5},
		{"a fifth lie", 1600, 400, 0.9, lie, 4.8},
		{"half lie", 1000, 1000, 1, lie, 7},
		{"a tenth hoard", 1800, 200, 1, hoard, 4.8},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, 1)
			f.enroll(c.good, 1)
			f.misbehave(haste(f.enroll(c.bad, 1)), c.share, c.how)
			j := f.submit(terms(10_000, 200))
			if s := f.finish(j, 2*time.Minute); s.Failed > 0 || f.readsPerGroup(j) > c.reads {
				t.Errorf("%d groups failed, at %.2f reads a group", s.Failed, f.readsPerGroup(j))
			}
		})
	}
}

// One seed's time is 20.7 s, give or take 1 s, so only a mean shows a change.
func TestAFleetInWhichEveryMachineSlipsKeepsWorking(t *testing.T) {
	t.Parallel()
	const seeds = 12
	var total time.Duration
	for seed := range uint64(seeds) {
		f := newFleet(t, seed)
		all := f.enroll(2000, 1)
		f.vary(all, [2]int{1, 1}, [2]float64{0.5, 2})
		f.misbehave(all, 0.1, lie)
		f.misbehave(all, 0.1, fail)
		f.misbehave(all, 0.05, hoard)
		f.finish(f.submit(withLimit(terms(20_000, 100), 60)), 25*time.Second)
		total += f.now
	}
	if mean := total / seeds; mean > 21500*time.Millisecond {
		t.Errorf("the job took %v on average", mean)
	}
}

func withLimit(t job.Terms, seconds uint32) job.Terms {
	t.Function.Seconds = seconds
	return t
}

// Bad machines stand idle while the others work, so they are a new job's only readers at first.
func TestAJobThatOpensWhileOnlyBadMachinesAreIdleIsNeitherHeldNorSpoiled(t *testing.T) {
	t.Parallel()
	for name, how := range map[string]func(*machine, *exchange.Report) bool{"fail": fail, "lie": lie} {
		for _, groups := range []uint32{1, 20, 100} {
			t.Run(fmt.Sprint(name, groups), func(t *testing.T) {
				t.Parallel()
				f := newFleet(t, uint64(groups))
				f.takes(10*time.Second, 10*time.Second)
				f.enroll(500, 1)
				f.submit(terms(5000, 250))
				f.runFor(time.Second)
				f.misbehave(haste(f.enroll(100, 1)), 1, how)
				if s := f.finish(f.submit(terms(groups, groups)), 3*time.Minute); s.Failed > 0 {
					t.Errorf("%d groups failed", s.Failed)
				}
			})
		}
	}
}

func TestABadMachineGetsLittleAndEarnsItsWayBack(t *testing.T) {
	t.Parallel()
	for name, how := range map[string]func(*machine, *exchange.Report) bool{"fail": fail, "lie": lie} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, 3)
			good, bad := f.enroll(40, 1)[0], haste(f.enroll(1, 1))
			f.misbehave(bad, 1, how)
			f.finish(f.submit(terms(40_000, 40_000)), 20*time.Minute)
			t.Logf("the bad machine got %d tasks, and a good one %d", bad[0].dealt, good.dealt)
			if bad[0].dealt > good.dealt/5 {
				t.Errorf("the bad machine got %d tasks, and a good one %d", bad[0].dealt, good.dealt)
			}
			bad[0].behave, bad[0].hasty, bad[0].dealt, good.dealt = nil, false, 0, 0
			f.finish(f.submit(terms(80_000, 80_000)), 40*time.Minute)
			if bad[0].dealt < good.dealt/2 {
				t.Errorf("once mended it got %d tasks, and a good one %d", bad[0].dealt, good.dealt)
			}
		})
	}
}

func faulty(_ *machine, r *exchange.Report) bool {
	r.Faulty = true
	return true
}

func TestABrokenFunctionIsHeldBeforeItBurnsTheBudget(t *testing.T) {
	t.Parallel()
	for cause, how := range map[string]func(*machine, *exchange.Report) bool{
		"crashed on a document": faulty, "time limit": failWith(exchange.TimeLimit), "disagree": lie,
	} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, 4)
			all := f.enroll(1000, 1)
			f.misbehave(all, 1, how)
			j := f.submit(terms(50_000, 500))
			s := f.held(j, job.HoldFailing, time.Minute)
			if !strings.Contains(s.Reason, cause) || s.Reads > 10_000 {
				t.Errorf("after %d reads of 200,000: %s", s.Reads, s.Reason)
			}
			f.steps = f.steps.Cancel(j.Order().ID, "")
			for _, m := range all {
				m.behave = nil
			}
			f.finish(f.submit(terms(5000, 50)), 20*time.Second)
		})
	}
}

func TestADocumentThatCrashesTheFunctionIsReadByThreeOwners(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 5)
	f.misbehave(f.enroll(500, 1), 1, onGroups(func(group uint32) bool { return group == 77 }, faulty))
	j := f.submit(terms(2000, 100))
	if s := f.finish(j, time.Minute); s.Faulty != 1 || s.Failed != 0 || f.readersOf(j, 77) != 3 {
		t.Errorf("%d faulty and %d failed groups, and %d readers", s.Faulty, s.Failed, f.readersOf(j, 77))
	}
}

func TestATaskWithNoVerdictIsParkedUntilTheCustomerDecides(t *testing.T) {
	t.Parallel()
	for _, giveUp := range []bool{false, true} {
		t.Run(fmt.Sprint("give up: ", giveUp), func(t *testing.T) {
			t.Parallel()
			f, outage := newFleet(t, 6), true
			f.misbehave(f.enroll(2000, 1), 1, onGroups(func(group uint32) bool { return outage && group >= 5000 && group < 5020 }, failWith(exchange.Disowned)))
			j := f.submit(terms(20_000, 100))
			if s := f.held(j, job.HoldParked, 5*time.Minute); s.Parked != 20 || s.Failed != 0 || f.readersOf(j, 5000) > 16 {
				t.Errorf("%d parked and %d failed, after %d readers", s.Parked, s.Failed, f.readersOf(j, 5000))
			}
			f.failOver()
			f.held(j, job.HoldParked, 5*time.Second)
			outage = false
			f.resume(j, giveUp)
			if s := f.finish(j, time.Minute); (s.Failed == 20) != giveUp || (s.Failed == 0) == giveUp {
				t.Errorf("%d groups failed", s.Failed)
			}
		})
	}
}

func TestOnAFewOwnersAGroupThatFailsForAllIsParkedAndABrokenFunctionHeld(t *testing.T) {
	t.Parallel()
	for hold, broken := range map[job.Hold]uint32{job.HoldParked: 1, job.HoldFailing: 1000} {
		f := newFleet(t, 6)
		f.misbehave(f.enroll(5, 1), 1, onGroups(func(group uint32) bool { return group < broken }, failWith(exchange.TimeLimit)))
		f.held(f.submit(terms(1000, 1000)), hold, 20*time.Minute)
	}
}

func TestAMergedOwnerWinsLotsThroughWhicheverEnrollmentIsThere(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 6)
	f.takes(5*time.Millisecond, 5*time.Millisecond)
	f.enroll(5, 1)[0].awayUntil = time.Hour
	f.merge(1, 5)
	f.finish(f.submit(terms(200, 200)), 30*time.Second)
}

func TestAMachineThatIsTooSmallForOneJobWorksOnOthers(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 8)
	f.enroll(100, 1)
	small := f.enroll(1, 1)[0]
	small.memoryMiB = 512
	large := terms(2000, 400)
	large.Function.Module[0], large.Function.MemoryMiB = 1, 1024
	if f.finish(f.submit(large), time.Minute); small.dealt != 0 {
		t.Errorf("it got %d tasks that cannot fit", small.dealt)
	}
	if f.finish(f.submit(terms(2000, 400)), time.Minute); small.dealt < 20 {
		t.Errorf("it got %d tasks of a job that fits", small.dealt)
	}
}

func TestEveryLiarIsScoredThoughTwoAgree(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 9)
	good, liars := f.enroll(8, 1), haste(f.enroll(2, 1))
	f.misbehave(liars, 1, func(_ *machine, r *exchange.Report) bool {
		r.Sealed = []byte("the same lie")
		return true
	})
	three := terms(4000, 4000)
	three.Checks, three.Combine = 2, false
	f.finish(f.submit(three), 20*time.Minute)
	for _, m := range liars {
		if m.dealt > good[0].dealt/4 {
			t.Errorf("a liar got %d tasks, and a good machine %d", m.dealt, good[0].dealt)
		}
	}
}

func TestFourOwnersFinishThroughPassingFailures(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		f := newFleet(t, seed)
		f.takes(5*time.Millisecond, 5*time.Millisecond)
		f.misbehave(f.enroll(4, 1), 0.02, fail)
		f.finish(f.submit(terms(1000, 1000)), time.Minute)
	}
}

func TestFourOwnersFinishThoughThoseWhoFailMustRest(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		f := newFleet(t, seed)
		f.takes(5*time.Millisecond, 5*time.Millisecond)
		clumsy, failures := f.enroll(4, 1)[0], 0
		clumsy.behave = func(r *exchange.Report) bool {
			if failures++; failures <= 6 {
				return fail(clumsy, r)
			}
			return true
		}
		f.finish(f.submit(terms(1000, 1000)), 5*time.Minute)
	}
}

func TestAMachineThatHasDeliveredNothingHoldsFewTasksHoweverTinyTheyAre(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.takes(time.Millisecond, time.Millisecond)
	f.enroll(40, 1)
	hoarder := f.enroll(1, 1)[0]
	hoarder.cores, hoarder.insistent = 64, true
	f.misbehave([]*machine{hoarder}, 1, hoard)
	f.submit(terms(20_000, 20_000))
	if f.runFor(5 * time.Second); hoarder.dealt == 0 || hoarder.dealt > 16 {
		t.Errorf("it was dealt %d tasks", hoarder.dealt)
	}
}

func TestGroupsThatEveryMachineGivesBackAreParkedAndNameTheMemory(t *testing.T) {
	t.Parallel()
	f, tight := newFleet(t, 7), true
	f.misbehave(f.enroll(1000, 1), 1, onGroups(func(group uint32) bool { return tight && group%500 == 0 }, failWith(exchange.NoRoom)))
	j := f.submit(terms(10_000, 200))
	if s := f.held(j, job.HoldParked, time.Minute); !strings.Contains(s.Reason, "lacked the memory") || s.Parked != 20 || f.readersOf(j, 500) > 16 {
		t.Errorf("%d tasks are parked after %d readers: %s", s.Parked, f.readersOf(j, 500), s.Reason)
	}
	tight = false
	f.resume(j, false)
	if s := f.finish(j, time.Minute); s.Failed > 0 {
		t.Errorf("%d groups failed", s.Failed)
	}
}

func TestAGroupThatOutgrowsMostMachinesGoesToTheOthers(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		f := newFleet(t, seed)
		f.misbehave(lend(f.enroll(46, 1), 384), 1, onGroups(func(group uint32) bool { return group < 10 }, failWith(exchange.NoRoom)))
		f.enroll(4, 1)
		asked := terms(200, 200)
		asked.Combine = false
		j := f.submit(asked)
		if f.finish(j, 2*time.Minute); j.Counts().Reads > 450 {
			t.Errorf("seed %d: %d reads", seed, j.Counts().Reads)
		}
	}
}

func TestNoSoundGroupIsParkedWhereTwoThirdsOrFourFifthsOfTheFleetAlwaysFail(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		f := newFleet(t, seed)
		f.step = 100 * time.Millisecond
		f.enroll(600, 1)
		f.misbehave(haste(f.enroll(1200<<(seed%2), 1)), 1, fail)
		j := f.submit(terms(300, 100))
		if f.runFor(3 * time.Second); seed >= 3 {
			f.failOver()
		}
		f.finish(j, 20*time.Minute)
	}
}

func TestNoSoundGroupIsParkedWhereNineMachinesInTenAlwaysFail(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		f := newFleet(t, seed)
		f.step = 100 * time.Millisecond
		f.enroll(200, 1)
		f.misbehave(haste(f.enroll(1800, 1)), 1, fail)
		j := f.submit(terms(200, 100))
		if f.finish(j, 10*time.Minute); f.readsPerGroup(j) > 23 {
			t.Errorf("seed %d: a group took %.1f reads", seed, f.readsPerGroup(j))
		}
	}
}
