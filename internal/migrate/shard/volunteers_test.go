package shard_test

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"capline/internal/migrate/job"
	"capline/internal/migrate/shard"
	"capline/internal/migrate/shard/shardtest"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

func TestLostRepliesReplaysAndRebootsGetTheSameHandFree(t *testing.T) {
	f := shardtest.New(1)
	m := f.Enroll(100, 1)[0]
	j := f.Submit(shardtest.Terms(1000, 100))
	first := f.Turn(m, ask(1))
	for _, seq := range []uint64{1, 1, 0, 1} {
		if again := f.Turn(m, ask(seq)); len(first.Grants) != 1 || !reflect.DeepEqual(again.Grants, first.Grants) || again.Seq != 1 {
			t.Fatalf("sequence number %d got %+v, and the first %+v", seq, again, first)
		}
	}
	if reads := j.Status().Reads; reads != 1 {
		t.Errorf("%d reads", reads)
	}
}

func TestAReplayedFailureDoesNotStrikeALaterAttempt(t *testing.T) {
	f := shardtest.New(1)
	m := f.Enroll(4, 1)[0]
	j := f.Submit(shardtest.Terms(1, 1))
	failure := ask(2)
	failure.Job, failure.Reports = j.Order().ID, []exchange.Report{{Task: f.Turn(m, ask(1)).Grants[0].Task, Failure: exchange.Crashed}}
	f.Turn(m, failure)
	for _, other := range f.Machines {
		other.AwayUntil = time.Hour
	}
	f.RunFor(time.Second)
	if len(f.Turn(m, ask(3)).Grants) != 1 || len(f.Turn(m, failure).Grants) != 1 {
		t.Error("want the task taken up again, and still held after the replay")
	}
}

func TestAMachineThatAsksInATightLoopHoldsFewKeys(t *testing.T) {
	f := shardtest.New(1)
	greedy := f.Enroll(100, 1)[0]
	j := f.Submit(shardtest.Terms(100_000, 10_000))
	for _, m := range f.Machines {
		m.AwayUntil = time.Hour
	}
	for seq := range uint64(6000) {
		f.Turn(greedy, ask(seq+1))
		f.Tick()
	}
	if read := f.Exposure(j.Order().ID, greedy.Enrollment); read > 8 {
		t.Errorf("five minutes of asking got it %d groups", read)
	}
}

func TestOneOwnersManyMachinesStopExactlyAtItsLimit(t *testing.T) {
	f := shardtest.New(1)
	giant := f.Enroll(1, 2000)[0]
	f.Enroll(100, 1)
	terms := shardtest.Terms(2000, 100)
	terms.MergeMargin = 1
	j := f.Submit(terms)
	finish(t, f, j, time.Hour)
	if read := f.Exposure(j.Order().ID, giant.Enrollment); read != 100 {
		t.Errorf("the giant read %d groups", read)
	}
}

func TestNothingIsAcceptedBeforeTwoOwnersAgree(t *testing.T) {
	f := shardtest.New(1)
	f.Enroll(140, 1)
	misbehave(f.Enroll(60, 1), lie(f))
	j := f.Submit(shardtest.Terms(5000, 1000))
	finish(t, f, j, time.Hour)
	checkResults(t, j)
}

func TestMachinesThatFailLieOrHoardAreBenchedAndCanEarnTheirWayBack(t *testing.T) {
	for name, how := range map[string]func(*shardtest.Fleet) func(*exchange.Report) bool{
		"fail":  func(*shardtest.Fleet) func(*exchange.Report) bool { return crash },
		"hoard": func(*shardtest.Fleet) func(*exchange.Report) bool { return abandon },
		"lie":   lie,
	} {
		t.Run(name, func(t *testing.T) {
			f := shardtest.New(1)
			honest, bad := f.Enroll(30, 1)[0], f.Enroll(1, 1)[0]
			bad.Misbehave = how(f)
			j := f.Submit(shardtest.Terms(10_000, 10_000))
			finish(t, f, j, time.Hour)
			checkResults(t, j)
			if bad.Dealt > honest.Dealt/3 {
				t.Errorf("it was dealt %d tasks, and an honest machine %d", bad.Dealt, honest.Dealt)
			}
			bad.Misbehave = nil
			f.RunFor(5 * time.Minute)
			bad.Dealt, honest.Dealt = 0, 0
			finish(t, f, f.Submit(shardtest.Terms(10_000, 10_000)), time.Hour)
			if bad.Dealt < honest.Dealt/2 {
				t.Errorf("once mended it was dealt %d tasks, and an honest machine %d", bad.Dealt, honest.Dealt)
			}
		})
	}
}

func TestATaskThatAlwaysFailsStopsAfterBoundedReadsAndNamesItsCause(t *testing.T) {
	for _, fleet := range []struct {
		owners, mostReaders int
		proven              bool
	}{{5, 5, false}, {200, job.MaxReaders, false}, {200, job.MaxFaults + 1, true}} {
		f := shardtest.New(1)
		readers := map[ident.Enrollment]bool{}
		if f.Enroll(fleet.owners, 1); fleet.proven {
			finish(t, f, f.Submit(shardtest.Terms(3000, 3000)), time.Hour)
		}
		for _, m := range f.Machines {
			m.Misbehave = func(r *exchange.Report) bool {
				if r.Task == ident.GroupTask(7) {
					r.Failure, readers[m.Enrollment] = exchange.MemoryLimit, true
				}
				return true
			}
		}
		j := f.Submit(shardtest.Terms(300, 300))
		status := finish(t, f, j, time.Minute)
		if status.Failed != 1 || status.Accepted != 299 || !strings.Contains(status.Reason, "memory limit") || len(readers) > fleet.mostReaders {
			t.Errorf("in %+v, %d owners read it: %+v", fleet, len(readers), status)
		}
		if r := results(t, j, ident.GroupTask(7))[0]; r.Failure != exchange.MemoryLimit {
			t.Errorf("its result is %+v", r)
		}
	}
}

func TestIdleBrokenMachinesCannotEndASoundTaskWhileGoodOnesAreBusy(t *testing.T) {
	for seed := range uint64(10) {
		f := shardtest.New(seed)
		f.Work = fixedWork(3 * time.Second)
		f.Enroll(8, 1)
		misbehave(f.Enroll(40, 3), crash)
		f.Submit(shardtest.Terms(100_000, 100_000))
		j := f.Submit(shardtest.Terms(30, 30))
		for f.Now < time.Hour && !j.Ended() {
			for _, held := range f.Shard.Jobs() {
				f.Apply(shard.AppendResume(nil, held.Order().ID, held.Status().Notice))
			}
			f.RunFor(time.Second)
		}
		checkResults(t, j)
	}
}

func TestABrokenFunctionIsHeldEarlyNamingTheCause(t *testing.T) {
	for _, cause := range []string{"crashed", "deterministic"} {
		f := shardtest.New(1)
		if misbehave(f.Enroll(200, 1), crash); cause == "deterministic" {
			misbehave(f.Machines, lie(f))
		}
		j := f.Submit(shardtest.Terms(100_000, 5000))
		status := hold(t, f, j, job.HoldFailing)
		f.RunFor(time.Minute)
		if !strings.Contains(status.Reason, cause) || j.Status().Reads > 15_000 {
			t.Errorf("%+v", j.Status())
		}
	}
}

func TestAPauseInATightFleetCostsNoBudgetThatTheJobNeeds(t *testing.T) {
	for seed := range uint64(10) {
		f := shardtest.New(seed)
		f.Step, f.Work = 200*time.Millisecond, fixedWork(4*time.Second)
		f.Enroll(84, 10)
		j := f.Submit(shardtest.Terms(1200, 60))
		f.RunFor(6 * time.Second)
		for i, m := range f.Machines {
			if i < 100 || f.Rand.IntN(10) == 0 {
				m.AwayUntil = f.Now + 90*time.Second
			}
		}
		finish(t, f, j, 4*time.Minute)
		checkResults(t, j)
	}
}

func TestAnOverdueAttemptGoesFirstToTheSameOwnerFree(t *testing.T) {
	f := shardtest.New(1)
	silent := f.Enroll(100, 2)[0]
	j := f.Submit(shardtest.Terms(1000, 200))
	f.RunUntil(time.Second, func() bool { return len(silent.Hand()) > 0 })
	silent.AwayUntil = time.Hour
	if status := finish(t, f, j, 30*time.Second); status.Reads != 4000 {
		t.Errorf("%d reads", status.Reads)
	}
}

func TestASilentMachinesTaskIsRetriedFromSpareBudgetOnlyAfterTheFreshCards(t *testing.T) {
	f := shardtest.New(1)
	silent := f.Enroll(20, 1)[0]
	j := f.Submit(shardtest.Terms(3000, 3000))
	f.RunUntil(time.Second, func() bool { return len(silent.Hand()) > 0 })
	silent.AwayUntil = time.Hour
	if status := finish(t, f, j, job.LostAfter); status.Reads != 4*3000+1 {
		t.Errorf("%d reads", status.Reads)
	}

	j = f.Submit(shardtest.Terms(3000, 3000))
	late := f.Machines[1]
	f.RunUntil(time.Second, func() bool { return len(late.Hand()) > 0 })
	late.AwayUntil = f.Now + 20*time.Second
	if status := finish(t, f, j, job.LostAfter); status.Reads != 4*3000 {
		t.Errorf("with a result that was late but before the deck emptied, %d reads", status.Reads)
	}
}

func TestAGroupWhoseInputIsMissingForMinutesIsWaitedForAndNotGivenUp(t *testing.T) {
	f := shardtest.New(1)
	f.Enroll(200, 1)
	const mended = 4 * time.Minute
	f.Work = func(id ident.Task) time.Duration {
		if id == ident.GroupTask(7) && f.Now < mended {
			return mended - f.Now
		}
		return 100 * time.Millisecond
	}
	j := f.Submit(shardtest.Terms(1000, 100))
	if status := finish(t, f, j, 2*mended); status.Reads > 4*1000+12 {
		t.Errorf("%d reads", status.Reads)
	}
	checkResults(t, j)
}

func TestNoKeyLeavesAfterACancelARevocationOrTheDirectorysSilence(t *testing.T) {
	for name, stop := range map[string]func(*shardtest.Fleet, *job.Job){
		"cancel": func(f *shardtest.Fleet, j *job.Job) { f.Apply(shard.AppendCancel(nil, j.Order().ID, "asked")) },
		"revoke": func(f *shardtest.Fleet, _ *job.Job) { f.Bar(1) },
		"silence": func(f *shardtest.Fleet, _ *job.Job) {
			f.DirectoryDown = true
			f.RunFor(11 * time.Second)
		},
	} {
		f := shardtest.New(1)
		m := f.Enroll(100, 1)[0]
		m.AwayUntil = time.Hour
		j := f.Submit(shardtest.Terms(100_000, 10_000))
		had := f.Turn(m, ask(1))
		stop(f, j)
		if resent, next := f.Turn(m, ask(1)), f.Turn(m, ask(2)); len(had.Grants) == 0 || len(resent.Grants)+len(next.Grants) > 0 {
			t.Errorf("%s: had %v, then got %v and %v", name, had.Grants, resent.Grants, next.Grants)
		}
	}
}

func TestAFewQuickLiarsCannotMakeASoundFunctionLookBroken(t *testing.T) {
	for _, liars := range []struct {
		owners, machines int
		speed            float64
	}{{10, 1, 1000}, {10, 100, 1}, {100, 1, 1000}, {200, 1, 5}} {
		for seed := range uint64(3) {
			f := shardtest.New(seed)
			f.Work = fixedWork(2 * time.Second)
			f.Enroll(1000, 1)
			for _, m := range f.Enroll(liars.owners, liars.machines) {
				m.Speed, m.Misbehave = liars.speed, lie(f)
			}
			j := f.Submit(shardtest.Terms(6000, 300))
			finish(t, f, j, time.Hour)
			checkResults(t, j)
		}
	}
}

func TestLiarsWhoAnswerBeforeAnyoneElseDoNotHoldAJob(t *testing.T) {
	for _, groups := range []uint32{2000, 60000} {
		for seed := range uint64(2) {
			f := shardtest.New(seed)
			f.Step, f.Work = 20*time.Millisecond, func(id ident.Task) time.Duration { return time.Duration(200+id%600) * time.Millisecond }
			f.Enroll(2000, 1)
			for _, m := range f.Enroll(700, 1) {
				m.Speed, m.Misbehave = 5, lie(f)
			}
			j := f.Submit(shardtest.Terms(groups, groups/100))
			finish(t, f, j, time.Hour)
			checkResults(t, j)
		}
	}
}

func TestLiarsDoNotSlowTheHonestOwnersWhoHaveManyMachines(t *testing.T) {
	f := shardtest.New(1)
	f.Work = fixedWork(time.Second)
	f.Enroll(100, 1)
	f.Enroll(6, 100)
	for _, m := range f.Enroll(2, 100) {
		m.Speed, m.Misbehave = 100, lie(f)
	}
	j := f.Submit(shardtest.Terms(50_000, 50_000))
	finish(t, f, j, 5*time.Minute)
	checkResults(t, j)
}

func TestAFunctionThatNeverAgreesIsHeldEarlyThoughMostOwnersAreOverTheMean(t *testing.T) {
	for _, fleet := range []struct{ large, machines, small int }{{4, 8, 1}, {30, 4, 1}, {300, 5, 100}} {
		readsUntilHeld := func(rules shard.Rules) uint64 {
			f := shardtest.New(1)
			f.Rules = rules
			f.Enroll(fleet.large, fleet.machines)
			f.Enroll(fleet.small, 1)
			misbehave(f.Machines, lie(f))
			return hold(t, f, f.Submit(shardtest.Terms(50_000, 50_000)), job.HoldFailing).Reads
		}
		if first, latest := readsUntilHeld(job.FirstRules), readsUntilHeld(shard.LatestRules); latest > 2*first {
			t.Errorf("in %+v it was held after %d reads, and after %d under the first rules", fleet, latest, first)
		}
	}
}

func TestLiarsWhoHaveAJobToThemselvesAtFirstDoNotSpoilIt(t *testing.T) {
	for _, terms := range []job.Terms{shardtest.Terms(30, 30), shardtest.Terms(800, 160)} {
		for seed := range uint64(8) {
			f := shardtest.New(seed)
			f.Step, f.Work = 10*time.Millisecond, fixedWork(2400*time.Millisecond)
			f.Enroll(255, 1)
			f.Submit(shardtest.Terms(300, 60))
			f.RunFor(100 * time.Millisecond)
			for _, m := range f.Enroll(19, 6) {
				m.Speed, m.Misbehave = 1000, lie(f)
			}
			j := f.Submit(terms)
			finish(t, f, j, time.Hour)
			checkResults(t, j)
		}
	}
}

func TestAFunctionThatNeverAgreesIsHeldThoughMostReachableOwnersTakeNoWork(t *testing.T) {
	f := shardtest.New(1)
	f.Work = fixedWork(time.Second)
	misbehave(f.Enroll(40, 1), lie(f))
	for _, m := range f.Enroll(200, 1) {
		m.AwayUntil = time.Hour
	}
	if status := hold(t, f, f.Submit(shardtest.Terms(20_000, 20_000)), job.HoldFailing); status.Reads > 10_000 {
		t.Errorf("it was held after %d reads", status.Reads)
	}
}
