package policy_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"capline/internal/kernel"
	"capline/internal/kernel/roster"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

func TestExactlyEnoughOwnersFinishAndOneFewerIsHeldUnread(t *testing.T) {
	t.Parallel()
	for seed := range uint64(120) {
		f := newFleet(t, seed)
		groups := 1 + f.random.Uint32N(600)
		asked := terms(groups, 1+f.random.Uint32N(max(1, groups>>f.random.IntN(6))))
		asked.Checks, asked.Combine = 1+f.random.Uint32N(2), f.random.IntN(4) > 0
		f.takes(10*time.Millisecond, 200*time.Millisecond)
		f.vary(f.enroll(asked.Plan(0).OwnersNeeded-1, 1+f.random.IntN(3)), [2]int{1, 8}, [2]float64{0.3, 3})
		j := f.submit(asked)
		if f.runFor(2 * time.Second); f.status(j).Hold != job.HoldOwners || f.status(j).OwnersMissing != 1 || j.Counts().Reads != 0 {
			t.Fatalf("seed %d, with one owner too few: %+v", seed, f.status(j))
		}
		f.enroll(1, 1)
		if !f.runUntil(5*time.Minute, j.Ended) {
			t.Fatalf("seed %d, with %d owners: %+v", seed, len(f.owners)-1, f.status(j))
		}
	}
}

func TestTheLimitRisesOnlyAsFarAsThePlanSays(t *testing.T) {
	t.Parallel()
	asked := terms(10_000, 50)
	for owners, want := range map[int]uint32{803: 50, 1000: 45, 1500: 30, 1762: 26, 1763: 25, 4000: 25} {
		f := newFleet(t, 1)
		f.enroll(owners, 1)
		j := f.submit(asked)
		if f.finish(j, time.Minute); f.largestExposure(j) > int(want) || asked.Plan(owners).Limit != want {
			t.Errorf("with %d owners one read %d groups, and the plan said %d: want %d", owners, f.largestExposure(j), asked.Plan(owners).Limit, want)
		}
	}
}

func TestTheLimitComesDownWhenOwnersAppear(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 2)
	f.enroll(900, 1)
	j := f.submit(terms(40_000, 200))
	f.runFor(2 * time.Second)
	raised := j.Limit()
	f.enroll(2000, 1)
	if f.runFor(2 * time.Second); raised <= 100 || j.Limit() != 100 {
		t.Errorf("the limit went from %d to %d", raised, j.Limit())
	}
}

func TestAStatedMarginIsNeverLifted(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3)
	f.enroll(1000, 1)
	asked := terms(10_000, 50)
	asked.MergeMargin = 2
	j := f.submit(asked)
	f.held(j, job.HoldOwners, 2*time.Second)
	if f.resume(j, false); j.Counts().Reads > 0 {
		t.Errorf("it read %d groups", j.Counts().Reads)
	}
}

func TestNoOutageMovesTheLimit(t *testing.T) {
	t.Parallel()
	for _, placersUp := range []bool{false, true} {
		f := newFleet(t, 4)
		f.step = 100 * time.Millisecond
		homes, farms := f.enroll(2400, 1), f.enroll(2, 300)
		j := f.submit(terms(100_000, 500))
		f.runFor(2 * time.Second)
		for _, m := range homes {
			m.awayUntil = f.now + 3*time.Hour
		}
		f.down = !placersUp
		f.runFor(2 * time.Minute)
		f.setPresence(homes, roster.Seen)
		f.step = time.Second
		f.runFor(3*time.Hour - 2*time.Minute)
		f.step, f.down = 100*time.Millisecond, false
		f.setPresence(homes, roster.Reachable)
		f.runUntil(10*time.Minute, j.Ended)
		f.merge(farms[0].enrollment, farms[len(farms)-1].enrollment)
		if s := f.status(j); s.State != job.Finished || f.largestExposure(j) > 250 || len(s.Overruns) > 0 {
			t.Errorf("the job is %s, an enrollment read %d groups, and there are %d overruns", s.State, f.largestExposure(j), len(s.Overruns))
		}
	}
}

func TestAShortageRaisesTheLimitAfterAnHourOrAtTheCustomersWord(t *testing.T) {
	t.Parallel()
	for _, word := range []bool{false, true} {
		f := newFleet(t, 5)
		f.step = 100 * time.Millisecond
		away := f.enroll(2000, 1)[:800]
		for _, m := range away {
			m.awayUntil = 100 * time.Hour
		}
		f.setPresence(away, roster.Seen)
		j := f.submit(terms(10_000, 50))
		if s := f.held(j, job.HoldOwners, 2*time.Minute); j.Limit() != 25 || !strings.Contains(s.Reason, "resume") {
			t.Fatalf("the limit is %d: %s", j.Limit(), s.Reason)
		}
		if word {
			f.resume(j, false)
		} else {
			f.step = time.Second
			f.runFor(30 * time.Minute)
			f.failOver()
			if f.runFor(25 * time.Minute); j.Limit() != 25 {
				t.Fatalf("the limit rose to %d within the hour", j.Limit())
			}
			f.runUntil(10*time.Minute, func() bool { return j.Limit() > 25 })
			f.step = 100 * time.Millisecond
			f.runFor(time.Second)
		}
		if f.finish(j, 2*time.Minute); f.largestExposure(j) > 40 {
			t.Errorf("an owner read %d groups, where 37 would do", f.largestExposure(j))
		}
	}
}

func TestAJobDealsWhileItIsUploadedAndSaysWhenThatStops(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 6)
	f.enroll(1000, 1)
	j := f.open(terms(30_000, 600))
	f.steps = f.steps.Store(j.Order().ID, 0, 10_000, ident.Hash{})
	f.runFor(30 * time.Second)
	if s := f.status(j); s.Accepted < 6000 || s.State != job.Running || !strings.Contains(s.Reason, "10000 of the job's 30000") || f.largestExposure(j) > 200 {
		t.Fatalf("%+v", s)
	}
	f.steps = f.steps.Store(j.Order().ID, 10_000, 20_000, ident.Hash{})
	f.finish(j, time.Minute)
}

// No leader times more results than there are attempts out, so none of those is ever late.
func TestABrokenUploadIsNamedWhileMachinesKeepItsTasks(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.enroll(60, 1)
	keepers := f.enroll(1, 12)
	f.misbehave(keepers, 1, hoard)
	for _, m := range keepers {
		m.cores, m.owesElsewhere = 16, true
	}
	j := f.open(terms(4000, 800))
	f.steps = f.steps.Store(j.Order().ID, 0, 1300, ident.Hash{})
	f.runUntil(time.Minute, func() bool { return j.Counts().Accepted > 0 })
	f.failOver()
	f.runFor(15 * time.Second)
	if progress, _ := f.p.Progress(j.View()); progress.Awaited == 0 || progress.Late > 0 || progress.Note.LongTaskMs > 0 {
		t.Fatalf("the job should have attempts out that it cannot judge: %+v", progress)
	}
	if s := f.status(j); !strings.Contains(s.Reason, "1300 of the job's 4000") {
		t.Errorf("%+v", s)
	}
}

func TestAJobWithCardsLeftDoesNotBlameItsUpload(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.takes(time.Minute, time.Minute)
	f.enroll(60, 1)
	j := f.open(terms(4000, 800))
	f.steps = f.steps.Store(j.Order().ID, 0, 2000, ident.Hash{})
	f.runFor(30 * time.Second)
	if s := f.status(j); s.Grants == 0 || s.Reason != "" {
		t.Errorf("%+v", s)
	}
}

func TestCopiesLeaveAGroupEnoughOwnersForItsCombine(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		f := newFleet(t, seed)
		f.takes(10*time.Millisecond, 20*time.Millisecond)
		machines := f.enroll(4+int(seed%2), 1)
		// A faulty group takes a third reader and no combine, which leaves four owners one read to spare.
		f.misbehave(machines, 1, onGroups(func(group uint32) bool { return group == 0 }, func(_ *machine, r *exchange.Report) bool {
			r.Faulty = true
			return true
		}))
		quick := f.work
		f.work = func(id ident.Job, task ident.Task) time.Duration {
			if task == ident.GroupTask(7) {
				return 30 * time.Second
			}
			return quick(id, task)
		}
		if j := f.submit(terms(12, 12)); !f.runUntil(5*time.Minute, j.Ended) {
			t.Errorf("seed %d, with %d owners: %s", seed, len(machines), f.status(j).Reason)
		}
	}
}

// waitHeld lets a job that is held for owners stand unanswered, which must not move its limit.
func (f *fleet) waitHeld(j *kernel.Job, lasting time.Duration) {
	f.t.Helper()
	limit, step := j.Limit(), f.step
	f.step = time.Second
	f.runFor(lasting)
	if f.step = step; j.Limit() != limit {
		f.t.Fatalf("the limit went from %d to %d by itself", limit, j.Limit())
	}
	f.held(j, job.HoldOwners, 6*time.Minute)
}

// The owners who work are enough at the cap, but not at the limit that counts on the others too.
func TestOwnersWhoAreReachableAndNeverWorkHoldAJobForAnHourOrUntilItIsResumed(t *testing.T) {
	t.Parallel()
	for name, shirk := range map[string]func(*fleet, []*machine){
		"they never ask": func(_ *fleet, machines []*machine) {
			for _, m := range machines {
				m.awayUntil = 100 * time.Hour
			}
		},
		"they keep all tasks": func(f *fleet, machines []*machine) { f.misbehave(machines, 1, hoard) },
	} {
		for _, late := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", resumed late ", late), func(t *testing.T) {
				t.Parallel()
				f := newFleet(t, 1)
				f.step = 100 * time.Millisecond
				f.enroll(135, 1)
				shirk(f, f.enroll(30, 1))
				j := f.submit(terms(2000, 84))
				s := f.held(j, job.HoldOwners, 6*time.Minute)
				if s.Limit != j.Order().Terms.Plan(165).Limit || !strings.Contains(s.Reason, "take no work") {
					t.Fatalf("the limit is %d: %s", s.Limit, s.Reason)
				}
				if late {
					f.waitHeld(j, 55*time.Minute)
					f.runUntil(10*time.Minute, func() bool { return j.Limit() > s.Limit })
					f.runFor(time.Second)
				} else {
					f.resume(j, false)
				}
				f.failOver()
				if f.finish(j, 5*time.Minute); j.Limit() > 75 {
					t.Errorf("the limit is %d", j.Limit())
				}
			})
		}
	}
}

// Once most owners are spent, a job that stands idle looks like one that the others have deserted.
func TestNoOutageMovesTheLimitOfAJobWhoseOwnersAreMostlySpent(t *testing.T) {
	t.Parallel()
	for name, outage := range map[string]func(f *fleet, spent, others []*machine){
		"the placers are down": func(f *fleet, _, _ []*machine) { f.down = true },
		"most of the fleet is away": func(f *fleet, spent, others []*machine) {
			f.setPresence(spent[:len(spent)/2], roster.Seen)
			f.setPresence(others[1:], roster.Seen)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, 1)
			f.step = 100 * time.Millisecond
			spent, others := f.enroll(135, 1), f.enroll(100, 1)
			for _, m := range others {
				m.awayUntil = 3 * time.Hour
			}
			j := f.submit(terms(2000, 84))
			limit := f.held(j, job.HoldOwners, 6*time.Minute).Limit
			outage(f, spent, others)
			f.step = time.Second
			f.runFor(3*time.Hour - f.now)
			f.step, f.down = 100*time.Millisecond, false
			f.setPresence(f.machines, roster.Reachable)
			if f.runUntil(10*time.Minute, j.Ended); !j.Ended() || limit != 42 || f.largestExposure(j) > 42 {
				t.Errorf("the job is %s, the limit was %d, and an owner read %d groups", f.status(j).State, limit, f.largestExposure(j))
			}
		})
	}
}

func TestOwnersWhoNeverWorkLiftNoStatedMargin(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.step = 100 * time.Millisecond
	f.enroll(135, 1)
	for _, m := range f.enroll(100, 1) {
		m.awayUntil = 100 * time.Hour
	}
	asked := terms(2000, 84)
	asked.MergeMargin = 2
	j := f.submit(asked)
	f.held(j, job.HoldOwners, 6*time.Minute)
	f.resume(j, false)
	f.step = time.Second
	f.runFor(2 * time.Hour)
	if f.held(j, job.HoldOwners, 6*time.Minute); j.Limit() != 42 || f.largestExposure(j) > 42 {
		t.Errorf("the limit is %d, and an owner read %d groups", j.Limit(), f.largestExposure(j))
	}
}

// Those who work are enough at the cap. They run out of room, or of allowance while the window still has far to go.
func TestAJobIsHeldAndThenFinishesThoughMostReachableOwnersNeverWork(t *testing.T) {
	t.Parallel()
	labels := terms(20_000, 400)
	labels.Combine = false
	for name, asked := range map[string]job.Terms{"room": terms(2000, 84), "allowance": labels} {
		for _, idlers := range []int{135, 600} {
			for _, resumed := range []string{"late", "once", "at each hold"} {
				t.Run(fmt.Sprint(name, ", ", idlers, " idle, resumed ", resumed), func(t *testing.T) {
					t.Parallel()
					f := newFleet(t, 1)
					f.step = 100 * time.Millisecond
					f.enroll(135, 1)
					for _, m := range f.enroll(idlers, 1) {
						m.awayUntil = 100 * time.Hour
					}
					j := f.submit(asked)
					// Now and then a lot names one who works and still has room, so the two minutes count from the last read.
					for reads := ^uint64(0); reads != j.Counts().Reads && f.now < time.Hour; {
						reads = j.Counts().Reads
						f.runUntil(130*time.Second, func() bool { return j.Counts().Reads != reads })
					}
					s := f.held(j, job.HoldOwners, time.Second)
					// The few who work and have room for a combine whose lot has not named them look like the idle ones.
					progress, _ := f.p.Progress(j.View())
					if extra := progress.Shortage.Unfit - idlers; s.Limit != asked.FirstLimit() || extra < 0 || extra > 5 || !strings.Contains(s.Reason, "take no work") {
						t.Fatalf("the limit is %d: %s", s.Limit, s.Reason)
					}
					if resumed == "late" {
						f.waitHeld(j, 65*time.Minute)
					}
					f.resume(j, false)
					if need := asked.Plan(135).Limit; j.Limit() == s.Limit || j.Limit() > need+need/10 {
						t.Errorf("the limit is %d, and those who work need %d", j.Limit(), need)
					}
					// Lots name the idle owners too, so the last combines may be held again. The job must finish whether or not that is answered.
					answers := resumed == "at each hold"
					if !f.runUntil(30*time.Minute, func() bool {
						if answers && f.now%time.Minute == 0 && f.status(j).State == job.Held {
							f.resume(j, false)
						}
						return j.Ended()
					}) {
						t.Errorf("%+v", f.status(j))
					}
					if need := asked.Plan(135).Limit; !answers && j.Limit() > need+need/10 {
						t.Errorf("the limit came to %d by itself, and those who work need %d", j.Limit(), need)
					}
				})
			}
		}
	}
}

// With two of four owners no limit would help. Nor would it where the placers offer the bids of only a few large owners.
func TestAJobThatThoseWhoWorkCouldNotFinishStaysHeldAtItsLimitUntilTheOthersWork(t *testing.T) {
	t.Parallel()
	for owners, asked := range map[int]job.Terms{4: terms(50, 50), 300: terms(2000, 84)} {
		f := newFleet(t, 1)
		f.enroll(2, 20)
		idlers := f.enroll(owners-2, 1)
		for _, m := range idlers {
			m.awayUntil = 100 * time.Hour
		}
		j := f.submit(asked)
		limit := f.held(j, job.HoldOwners, 6*time.Minute).Limit
		f.step = time.Second
		f.runFor(2 * time.Hour)
		if f.held(j, job.HoldOwners, time.Second); j.Limit() != limit {
			t.Errorf("with %d owners the limit rose from %d to %d", owners, limit, j.Limit())
		}
		f.step = 100 * time.Millisecond
		away(f, idlers, false)
		if !f.runUntil(5*time.Minute, j.Ended) {
			t.Errorf("with %d owners: %+v", owners, f.status(j))
		}
	}
}

func TestResumingAJobThatHasTooFewOwnersCostsNoMarginOnceThereAreEnough(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.enroll(100, 1)
	j := f.submit(terms(10_000, 50))
	f.held(j, job.HoldOwners, 2*time.Second)
	f.resume(j, false)
	f.runFor(5 * time.Second)
	f.vary(f.enroll(4000, 1), [2]int{1, 16}, [2]float64{0.3, 3})
	f.runFor(time.Second)
	if f.finish(j, 2*time.Minute); f.largestExposure(j) > 25 {
		t.Errorf("an owner read %d groups", f.largestExposure(j))
	}
}

func TestAJobIsNotHeldWhileTheFleetIsBusyWithLongTasks(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.step = 100 * time.Millisecond
	f.takes(4*time.Minute, 4*time.Minute)
	f.enroll(400, 1)
	f.submit(terms(2000, 84))
	f.runFor(10 * time.Second)
	j := f.submit(terms(2000, 84))
	if f.runUntil(3*time.Minute, func() bool { return f.status(j).State == job.Held }) {
		t.Errorf("it is held: %s", f.status(j).Reason)
	}
}

// overloadedBy has placers offer the bids of the same third of the owners, whom another job keeps at work. It returns a job that needs more.
func overloadedBy(t *testing.T, inputDelay time.Duration) (*fleet, *kernel.Job) {
	f := newFleet(t, 1)
	f.step, f.inputDelay = 500*time.Millisecond, inputDelay
	f.takes(5*time.Second, 5*time.Second)
	f.enroll(400, 1)
	f.offers = func(m *machine) bool { return m.id <= 135 }
	endless, tight := terms(400_000, 400_000), terms(4000, 84)
	endless.Combine, tight.Combine = false, false
	f.submit(endless)
	return f, f.submit(tight)
}

func TestAnOverloadMovesNoLimitThoughCreditKeepsItsDelayTooShortToShow(t *testing.T) {
	t.Parallel()
	f, j := overloadedBy(t, 700*time.Millisecond)
	if f.runFor(2 * time.Hour); j.Limit() != 42 {
		t.Errorf("the limit rose to %d", j.Limit())
	}
}

func TestAnOverloadThatPlacersTellOfHoldsNoJob(t *testing.T) {
	t.Parallel()
	f, j := overloadedBy(t, 2*time.Second)
	if f.runUntil(30*time.Minute, func() bool { return f.now%(10*time.Second) == 0 && f.status(j).State == job.Held }) {
		t.Errorf("it is held at %v", f.now)
	}
}

func TestNoHourRaisesALimitWhileOwnersAreAway(t *testing.T) {
	t.Parallel()
	for name, owners := range map[string]struct{ there, away int }{
		"the rest could not finish at any limit": {80, 70},
		"most of the fleet is away":              {135, 200},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, 1)
			f.step = 100 * time.Millisecond
			f.enroll(owners.there, 1)
			gone := f.enroll(owners.away, 1)
			f.runFor(5 * time.Second)
			for _, m := range gone {
				m.awayUntil = 100 * time.Hour
			}
			f.setPresence(gone, roster.Seen)
			j := f.submit(terms(2000, 84))
			f.held(j, job.HoldOwners, 6*time.Minute)
			f.waitHeld(j, 3*time.Hour)
		})
	}
}

func TestAResumeRaisesNoLimitUnderWhichThoseWhoWorkCouldNotFinish(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.step = 100 * time.Millisecond
	f.enroll(2, 20)
	for _, m := range f.enroll(298, 1) {
		m.awayUntil = 100 * time.Hour
	}
	j := f.submit(terms(2000, 84))
	limit := f.held(j, job.HoldOwners, 6*time.Minute).Limit
	f.resume(j, false)
	if f.runFor(10 * time.Minute); j.Limit() != limit {
		t.Errorf("the limit rose from %d to %d", limit, j.Limit())
	}
}
