package shard_test

import (
	"testing"
	"time"

	"capline/internal/migrate/job"
	"capline/internal/migrate/shard"
	"capline/internal/migrate/shard/shardtest"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

// runRegardless resumes every job that is held for failing, until j ends or the time is up.
func runRegardless(f *shardtest.Fleet, j *job.Job, within time.Duration) {
	f.RunUntil(within, func() bool {
		for _, held := range f.Shard.Jobs() {
			if status := held.Status(); status.Hold == job.HoldFailing {
				f.Apply(shard.AppendResume(nil, held.Order().ID, status.Notice))
			}
		}
		return j.Ended()
	})
}

func TestFailingTasksAreNotKeptForProvenMachinesWhenThereAreNone(t *testing.T) {
	f := shardtest.New(1)
	misbehave(f.Enroll(30, 1), crash)
	j := f.Submit(shardtest.Terms(4, 4))
	runRegardless(f, j, time.Minute)
	if status := j.Status(); status.State != job.Finished || status.Failed != 4 {
		t.Fatalf("after %v the job is %+v", f.Now, status)
	}
}

func TestAFleetThatWorkedAndThenMostlyBrokeCannotEndASoundTask(t *testing.T) {
	for seed := range uint64(5) {
		f := shardtest.New(seed)
		f.Work = fixedWork(3 * time.Second)
		f.Enroll(8, 1)
		breaking := f.Enroll(40, 3)
		finish(t, f, f.Submit(shardtest.Terms(200, 200)), time.Hour)
		misbehave(breaking, crash)
		f.Submit(shardtest.Terms(100_000, 100_000))
		j := f.Submit(shardtest.Terms(30, 30))
		runRegardless(f, j, time.Hour)
		checkResults(t, j)
	}
}

func TestOneJobsFailingTasksDoNotBenchAGoodFleetForTheNext(t *testing.T) {
	for _, groups := range []uint32{8, 100} {
		f := shardtest.New(1)
		f.Enroll(20, 1)
		finish(t, f, f.Submit(shardtest.Terms(40, 10)), time.Minute)
		misbehave(f.Machines, crash)
		broken := f.Submit(shardtest.Terms(groups, groups))
		runRegardless(f, broken, 24*time.Hour)
		if !broken.Ended() {
			t.Fatalf("the broken job is %+v", broken.Status())
		}
		misbehave(f.Machines, nil)
		finish(t, f, f.Submit(shardtest.Terms(40, 10)), 15*time.Second)
	}
}

func TestPoisonTasksInLargeHandsDoNotBenchTheFleetIntoALift(t *testing.T) {
	f := shardtest.New(1)
	f.Work = fixedWork(time.Millisecond)
	misbehave(f.Enroll(300, 1), func(r *exchange.Report) bool { return r.Task.IsCombine() || r.Task.Index()%25 != 0 || crash(r) })
	status := finish(t, f, f.Submit(shardtest.Terms(100_000, 10_000)), time.Minute)
	if status.Failed != 4000 || status.Lifted {
		t.Errorf("%+v", status)
	}
}

func TestAFleetInWhichEveryMachineSlipsNowAndThenKeepsWorking(t *testing.T) {
	for name, work := range map[string]time.Duration{"tiny tasks": time.Millisecond, "long tasks": 3 * time.Second} {
		took := map[bool]time.Duration{}
		for _, slips := range []bool{false, true} {
			f := shardtest.New(1)
			f.Work = fixedWork(work)
			vices := []func(*exchange.Report) bool{lie(f), crash, abandon}
			misbehave(f.Enroll(300, 1), func(r *exchange.Report) bool {
				vice := f.Rand.IntN(50)
				return !slips || vice >= len(vices) || vices[vice](r)
			})
			j := f.Submit(shardtest.Terms(30_000, 1500))
			finish(t, f, j, time.Hour)
			checkResults(t, j)
			took[slips] = f.Now
		}
		if took[true] > took[false]*3/2+20*time.Second {
			t.Errorf("%s: %v with 6%% of attempts going wrong, and %v with none", name, took[true], took[false])
		}
	}
}

func TestACombineThatWorksOnlyInPartsDoesNotBenchThoseWhoFailedItWhole(t *testing.T) {
	f := shardtest.New(1)
	f.Enroll(200, 1)
	finish(t, f, f.Submit(shardtest.Terms(2000, 100)), time.Hour)
	j := f.Submit(shardtest.Terms(2000, 2000))
	misbehave(f.Machines, func(r *exchange.Report) bool {
		if r.Task.IsCombine() && j.FanIn(r.Task) > 1 {
			r.Failure = exchange.ResultTooLarge
		}
		return true
	})
	runRegardless(f, j, time.Hour)
	if status := j.Status(); status.State != job.Finished || status.CombinesAccepted < 1000 {
		t.Fatalf("%+v", status)
	}
	misbehave(f.Machines, nil)
	finish(t, f, f.Submit(shardtest.Terms(2000, 100)), 30*time.Second)
}

func TestPaddingARequestWithStrayReportsDoesNotHideAFailure(t *testing.T) {
	f := shardtest.New(1)
	m := f.Enroll(100, 1)[0]
	j := f.Submit(shardtest.Terms(1000, 100))
	padded := ask(2)
	padded.Job = j.Order().ID
	padded.Reports = []exchange.Report{{Task: f.Turn(m, ask(1)).Grants[0].Task, Failure: exchange.Crashed}, {Task: 1}, {Task: 3}}
	if outcome := f.Turn(m, padded); outcome.Dry != shard.Resting {
		t.Errorf("the machine was not benched: %+v", outcome)
	}
}

func TestAFleetThatOftenSlipsIsNotBenchedWhole(t *testing.T) {
	for seed := range uint64(3) {
		f := shardtest.New(seed)
		f.Work = fixedWork(300 * time.Millisecond)
		misbehave(f.Enroll(500, 1), func(r *exchange.Report) bool { return f.Rand.IntN(10) >= 3 || crash(r) })
		j := f.Submit(shardtest.Terms(5000, 100))
		finish(t, f, j, time.Minute)
		checkResults(t, j)
	}
}

func TestReadsThatWereWastedBringTheLiftBeforeTheOwnersRunOut(t *testing.T) {
	f := shardtest.New(1)
	misbehave(f.Enroll(420, 1), func(r *exchange.Report) bool { return f.Rand.IntN(10) > 0 || crash(r) })
	j := f.Submit(shardtest.Terms(5000, 100))
	f.RunUntil(time.Minute, func() bool { return j.Status().Lifted })
	if status := j.Status(); !status.Lifted || status.Reads > 420*50*9/10 {
		t.Errorf("%+v", status)
	}
}

func TestOneOwnerIsNotLeftToRedoEveryPartOfASplitCombine(t *testing.T) {
	f := shardtest.New(1)
	f.Work = fixedWork(300 * time.Millisecond)
	f.Enroll(1100, 1)
	j := f.Submit(shardtest.Terms(640, 640))
	reports := 0
	misbehave(f.Machines, func(r *exchange.Report) bool {
		if r.Task == ident.CombineTask(0) {
			reports++
			return reports == 1 || crash(r)
		}
		return true
	})
	if status := finish(t, f, j, 10*time.Second); status.Combines < 64 {
		t.Errorf("no combine was split: %+v", status)
	}
	checkResults(t, j)
}

func TestTasksThatFailForMostOfTheFleetAreNotKeptForAbsentGuests(t *testing.T) {
	var total time.Duration
	for seed := range uint64(6) {
		f := shardtest.New(seed)
		misbehave(f.Enroll(100, 1), crash)
		for _, m := range f.Enroll(10, 1) {
			m.AwayUntil = time.Hour
		}
		j := f.Submit(shardtest.Terms(4, 4))
		runRegardless(f, j, time.Hour)
		total += f.Now
	}
	if total > 3*time.Minute {
		t.Errorf("six such jobs took %v", total)
	}
}

func TestOwnersWhoWereSuspectAndWorkAgainCountForTheLift(t *testing.T) {
	for _, vice := range []func(*exchange.Report) bool{abandon, crash} {
		f := shardtest.New(1)
		mended := f.Enroll(22, 1)[:10]
		misbehave(mended, vice)
		earlier := f.Submit(shardtest.Terms(100_000, 100_000))
		runRegardless(f, earlier, time.Minute)
		earlier.Cancel("enough")
		misbehave(mended, nil)
		// The sound twelve are too few even at the cap. Half of it gives the others one hand each, which does not clear their names.
		j := f.Submit(shardtest.Terms(13, 3))
		finish(t, f, j, 5*time.Minute)
		checkResults(t, j)
	}
}

func TestOwnersWhoHaveHadTheirTriesAtTheLastCardAreNotInvited(t *testing.T) {
	f := shardtest.New(1)
	f.Work = fixedWork(time.Second)
	tries := map[ident.Enrollment]int{}
	for _, m := range f.Enroll(60, 1) {
		m.Misbehave = func(r *exchange.Report) bool {
			tries[m.Enrollment]++
			return crash(r)
		}
	}
	j, spent := f.Submit(shardtest.Terms(1, 1)), 0
	for f.Now < time.Hour && !j.Ended() {
		runRegardless(f, j, f.Step)
		for _, guest := range f.Shard.Bulletin().Called {
			if tries[guest] > 1 {
				t.Fatalf("owner %d is invited after %d tries", guest, tries[guest])
			}
		}
	}
	for _, n := range tries {
		spent += n / 2
	}
	if spent < 3 {
		t.Errorf("only %d owners had both their tries", spent)
	}
}
