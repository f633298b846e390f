package policy_test

import (
	"bytes"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"capline/internal/kernel"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

func TestATaskThatIsBeingWorkedOnIsNeverLost(t *testing.T) {
	t.Parallel()
	for _, checks := range []uint32{1, 4} {
		for _, long := range []time.Duration{3 * time.Minute, 30 * time.Minute} {
			t.Run(fmt.Sprint(checks, " ", long), func(t *testing.T) {
				t.Parallel()
				f := newFleet(t, 1)
				f.step = 100 * time.Millisecond
				f.enroll(300, 1)
				f.work = func(_ ident.Job, task ident.Task) time.Duration {
					if !task.IsCombine() && task.Index()%1000 == 7 {
						return long
					}
					return 200 * time.Millisecond
				}
				asked := withLimit(terms(10_000, 1000), 3600)
				asked.Checks = checks
				j := f.submit(asked)
				if s := f.finish(j, 3*long+time.Minute); s.Failed > 0 || f.readsPerGroup(j) > 1.02*float64(asked.ReadsPerGroup()) {
					t.Errorf("%d groups failed, at %.3f reads a group", s.Failed, f.readsPerGroup(j))
				}
			})
		}
	}
}

func TestAFewQuickMachinesMakeNobodyLate(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 2)
	f.step = 100 * time.Millisecond
	f.takes(170*time.Second, 170*time.Second)
	f.enroll(1000, 1)
	f.vary(f.enroll(10, 1), [2]int{1, 1}, [2]float64{100, 100})
	j := f.submit(withLimit(terms(400, 2), 200))
	if f.finish(j, 600*time.Second); f.readsPerGroup(j) > 4.02 {
		t.Errorf("%.2f reads a group", f.readsPerGroup(j))
	}
}

func TestAPauseInATightFleetCostsNoBudgetThatTheJobNeeds(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3)
	f.step = 50 * time.Millisecond
	f.takes(4*time.Second, 12*time.Second)
	all := f.enroll(820, 10)
	j := f.submit(terms(10_000, 50))
	f.runFor(6 * time.Second)
	for _, m := range all {
		if m.enrollment <= 82 || f.random.IntN(10) == 0 {
			m.awayUntil = f.now + 90*time.Second
		}
	}
	f.finish(j, 200*time.Second)
}

func TestALateAttemptGoesFirstToItsOwnersOtherMachine(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 4)
	all := f.enroll(200, 3)
	j := f.submit(terms(5000, 500))
	f.runFor(time.Second)
	for _, m := range all {
		if m.id%3 == 0 {
			f.drop(m, time.Hour)
		}
	}
	if f.finish(j, 20*time.Second); f.readsPerGroup(j) > 4.002 {
		t.Errorf("%.3f reads a group", f.readsPerGroup(j))
	}
}

func TestWorkThatLeftWithItsMachineIsCopiedFromSpareBudget(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 5)
	all := f.enroll(500, 1)
	j := f.submit(terms(5000, 200))
	f.runFor(time.Second)
	for _, m := range all[:50] {
		f.drop(m, time.Hour)
	}
	f.finish(j, 15*time.Second)
}

func TestSmallJobsFinishOnMachinesThatAreAwayHalfOfTheTime(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 6)
	f.takes(20*time.Millisecond, 200*time.Millisecond)
	all := f.enroll(1700, 1)
	f.vary(all, [2]int{1, 1}, [2]float64{0.5, 2})
	spell := func() time.Duration { return time.Duration(f.random.ExpFloat64() * float64(15*time.Second)) }
	for _, m := range all[:850] {
		m.awayUntil = spell()
	}
	var jobs []*kernel.Job
	for range 50 {
		jobs = append(jobs, f.submit(terms(400, 2)))
	}
	for _, j := range jobs {
		if !f.runUntil(30*time.Second-f.now, func() bool {
			for _, m := range all {
				if m.awayUntil <= f.now && f.random.Float64() < float64(f.step)/float64(15*time.Second) {
					f.drop(m, spell())
				}
			}
			return j.Ended()
		}) {
			t.Fatalf("a job is unfinished: %+v", f.status(j))
		}
	}
	t.Logf("finished after %v", f.now)
}

func TestJobsShareTheFleetsTimeByWeight(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 7)
	f.enroll(500, 1)
	heavy := terms(100_000, 10_000)
	heavy.Weight = 3
	quick, slow := f.submit(heavy), f.submit(terms(100_000, 10_000))
	f.work = func(id ident.Job, _ ident.Task) time.Duration {
		if id == slow.Order().ID {
			return time.Second
		}
		return 100 * time.Millisecond
	}
	f.runFor(5 * time.Second)
	before, slowBefore := quick.Counts().Grants, slow.Counts().Grants
	f.runFor(20 * time.Second)
	if ratio := float64(quick.Counts().Grants-before) / 10 / float64(slow.Counts().Grants-slowBefore); math.Abs(ratio-3) > 0.3 {
		t.Errorf("the job of weight 3 had %.2f times the time", ratio)
	}
}

func TestTheForecastIsWithinAQuarterOnceAThirdIsDone(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 8)
	f.step = 50 * time.Millisecond
	f.takes(time.Second, 15*time.Second)
	f.vary(f.enroll(1000, 1), [2]int{2, 8}, [2]float64{0.5, 2})
	j := f.submit(terms(60_000, 1200))
	f.runUntil(time.Hour, func() bool { return j.Counts().Accepted > 20_000 })
	forecast, from := f.status(j).SecondsLeft, f.now
	if f.finish(j, time.Hour); math.Abs(forecast/(f.now-from).Seconds()-1) > 0.25 {
		t.Errorf("it forecast %.0f s, and took %v", forecast, f.now-from)
	}
}

// Each new policy has another seed and nothing but the kernel to go by. A replica that has no policy at all stays identical.
func TestAJobOutlivesItsPoliciesAndReplicasAgree(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 9)
	f.replica = new(kernel.Kernel)
	all := f.enroll(400, 2)
	f.misbehave(all, 0.03, fail)
	f.misbehave(all, 0.03, lie)
	j := f.submit(terms(20_000, 500))
	for round := 0; !j.Ended(); round++ {
		if f.runFor(900 * time.Millisecond); round == 5 {
			f.merge(1, 2, 3)
		}
		if f.failOver(); f.status(j).Hold == "overrun" {
			f.resume(j, false)
		}
		if round > 100 {
			t.Fatalf("%+v", f.status(j))
		}
	}
	var leaders, replicas bytes.Buffer
	if f.k.Snapshot()(&leaders) != nil || f.replica.Snapshot()(&replicas) != nil || !bytes.Equal(leaders.Bytes(), replicas.Bytes()) {
		t.Error("the snapshots differ")
	}
}

func TestAResultThatWaitsToShareARequestIsNotHandedToASibling(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3)
	f.gatherFor, f.holdFor = 5*time.Second, 8*time.Second
	f.takes(500*time.Millisecond, 500*time.Millisecond)
	f.enroll(50, 2)
	j, again := f.submit(terms(20_000, 4000)), 0
	f.granted = func(_ *machine, g *kernel.Grant) {
		if g.From() == kernel.Again {
			again++
		}
	}
	if f.runFor(time.Minute); again > 0 || j.Counts().Accepted == 0 {
		t.Errorf("%d tasks were handed over while %d groups were accepted", again, j.Counts().Accepted)
	}
}

// On a few owners a job has a combine for each group, and most of them run after the last group has.
func TestTheForecastCoversTheCombines(t *testing.T) {
	t.Parallel()
	for _, combine := range []time.Duration{300 * time.Millisecond, 15 * time.Second} {
		f := newFleet(t, 8)
		f.step = 100 * time.Millisecond
		f.takes(5*time.Second, 40*time.Second)
		group := f.work
		f.work = func(id ident.Job, task ident.Task) time.Duration {
			if task.IsCombine() {
				return combine
			}
			return group(id, task)
		}
		f.vary(f.enroll(4, 1), [2]int{4, 4}, [2]float64{1, 1})
		j, forecasts := f.submit(terms(600, 600)), map[time.Duration]float64{}
		for f.runUntil(time.Hour, func() bool { return j.Counts().Accepted > 200 }); !j.Ended(); f.runUntil(time.Second, j.Ended) {
			forecasts[f.now] = f.status(j).SecondsLeft
		}
		var off, worstAtEnd float64
		for at, forecast := range forecasts {
			left := (f.now - at).Seconds()
			if off += math.Abs(forecast-left) / max(left, 60) / float64(len(forecasts)); left < 2 {
				worstAtEnd = max(worstAtEnd, forecast)
			}
		}
		t.Logf("with combines of %v it is off by %.0f%% on average, and says %.0f s at the end", combine, 100*off, worstAtEnd)
		if off > 0.25 || worstAtEnd > combine.Seconds()+10 {
			t.Error("that is too far off")
		}
	}
}

func TestAVoteThatDisagreesWithOneUnderAnEarlierLeaderIsRetried(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	all := f.enroll(8, 1)
	away(f, all[2:], true)
	all[1].speed = 0.02
	f.misbehave(all[:1], 1, lie)
	j := f.submit(terms(1, 1))
	f.runFor(2 * time.Second)
	away(f, all[2:], false)
	f.failOver()
	f.finish(j, time.Minute)
}

// A tenth of the machines keep every task and say that they are at work, so some copies go to them too.
func TestASmallJobOutlastsMachinesThatKeepTheirTasksAndSayThatTheyWork(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		f := newFleet(t, seed)
		f.enroll(54, 1)
		f.vary(f.enroll(6, 1), [2]int{4, 4}, [2]float64{1e-5, 1e-5})
		f.finish(f.submit(terms(60, 60)), time.Minute)
	}
}

// The new leader sees no result, since all that is left is on machines that keep their tasks and say that they work.
func TestALeaderWhoComesAtAJobsEndKnowsWhatIsLate(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.enroll(135, 1)
	f.vary(f.enroll(3, 1), [2]int{2, 2}, [2]float64{1e-6, 1e-6})
	j := f.submit(terms(200, 50))
	f.runFor(1500 * time.Millisecond)
	f.failOver()
	f.finish(j, time.Minute)
}

// Combines come to wait behind the long tasks, when owners have too little room left for a copy that is not cut up.
func TestAFewVeryLongTasksCostATightFleetFewReads(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		f := newFleet(t, seed)
		f.step, f.batches = 50*time.Millisecond, true
		j := unlikeFleets["rare-long-tasks"](f)[0]
		if f.finish(j, 400*time.Second); f.readsPerGroup(j) > 6.02 {
			t.Errorf("seed %d: %.3f reads a group", seed, f.readsPerGroup(j))
		}
	}
}

func TestASmallJobGetsItsShareOfAFleetWhoseCoresAreNeverIdle(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.step, f.batches = 50*time.Millisecond, true
	f.takes(100*time.Millisecond, 400*time.Millisecond)
	f.enroll(2000, 1)
	f.submit(terms(400_000, 2000))
	f.runFor(8 * time.Second)
	f.finish(f.submit(terms(1000, 10)), 10*time.Second)
}

func TestAHeldJobLeavesItsShareToItsCustomersOthers(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 7)
	f.enroll(100, 1)
	f.customer = 1
	held, own := f.submit(terms(10_000, 10)), f.submit(terms(100_000, 10_000))
	f.customer = 2
	others := f.submit(terms(100_000, 10_000))
	f.tell(feed.Update{Shares: map[ident.Job]float64{held.Order().ID: 0.8, own.Order().ID: 0.2, others.Order().ID: 1}}, len(f.presence))
	f.runFor(5 * time.Second)
	before, othersBefore := own.FreshLeft(), others.FreshLeft()
	f.runFor(20 * time.Second)
	if ratio := float64(before-own.FreshLeft()) / float64(othersBefore-others.FreshLeft()); math.Abs(ratio-1) > 0.1 {
		t.Errorf("the first customer had %.2f times the time", ratio)
	}
}

func TestAJobThatNeedsOneBusyOwnerIsHeldAndSaysSo(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.step = 100 * time.Millisecond
	slow := f.enroll(2, 1)[1]
	slow.speed = 0.0005
	one, many := terms(1, 1), terms(100, 100)
	one.Combine, many.Combine = false, false
	f.submit(one)
	f.runFor(time.Second)
	slow.speed = 1
	f.offers = func(m *machine) bool { return m != slow || len(m.running) == 0 }
	j := f.submit(many)
	if s := f.held(j, job.HoldOwners, 170*time.Second); !strings.Contains(s.Reason, "1 owners who could take the work are busy") || strings.Contains(s.Reason, "failing") {
		t.Error(s.Reason)
	}
	f.ends(j, 10*time.Minute)
}

func TestAnOwnerGetsItsLastCardsOfALargeDeckThoughNobodyElseDraws(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.takes(5*time.Millisecond, 5*time.Millisecond)
	all := f.enroll(2, 1)
	f.vary(all, [2]int{16, 16}, [2]float64{1, 1})
	away(f, all[1:], true)
	asked := terms(2000, 2000)
	asked.Combine = false
	j := f.submit(asked)
	f.runFor(time.Minute)
	if drawn := j.Counts().Reads; drawn < 2000 {
		t.Errorf("the owner drew %d of its 2000 cards", drawn)
	}
	away(f, all[1:], false)
	f.ends(j, time.Minute)
}
