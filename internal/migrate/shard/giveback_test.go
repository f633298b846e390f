package shard_test

import (
	"strings"
	"testing"
	"time"

	"capline/internal/kernel/roster"
	"capline/internal/migrate/job"
	"capline/internal/migrate/shard"
	"capline/internal/migrate/shard/shardtest"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

// tooSmall makes machines give back every task at once, as those do that lack the memory for it.
func tooSmall(machines []*shardtest.Machine) {
	instantly(machines, func(r *exchange.Report) bool {
		r.Failure = exchange.Disowned
		return true
	})
}

func failOnce(machines []*shardtest.Machine, cause exchange.Failure) {
	for _, m := range machines {
		m.Misbehave = func(r *exchange.Report) bool {
			r.Failure, m.Misbehave = cause, nil
			return true
		}
	}
}

func failSomeGroups(machines []*shardtest.Machine, every uint32, cause exchange.Failure) {
	misbehave(machines, func(r *exchange.Report) bool {
		if !r.Task.IsCombine() && r.Task.Index()%every == 0 {
			r.Failure = cause
		}
		return true
	})
}

func goOffline(f *shardtest.Fleet, machines []*shardtest.Machine) {
	for _, m := range machines {
		m.AwayUntil = 24 * time.Hour
		f.SetPresence(m.Enrollment, roster.Seen)
	}
}

func TestAJobThatFitsNoMachineIsHeldAndDoesNotBenchTheFleet(t *testing.T) {
	f := shardtest.New(1)
	misbehave(f.Enroll(300, 1), func(r *exchange.Report) bool {
		r.Failure = exchange.Disowned
		return true
	})
	if status := hold(t, f, f.Submit(shardtest.Terms(2000, 2000)), job.HoldFailing); !strings.Contains(status.Reason, "memory") {
		t.Errorf("the reason is %q", status.Reason)
	}
	f.RunFor(10 * time.Minute)
	misbehave(f.Machines, nil)
	finish(t, f, f.Submit(shardtest.Terms(2000, 2000)), 15*time.Second)
}

func TestAJobThatFitsNoMachineIsHeldThoughSomeNeverAnswer(t *testing.T) {
	f := shardtest.New(1)
	tooSmall(f.Enroll(300, 1))
	silent := f.Enroll(15, 1)
	j := f.Submit(shardtest.Terms(2000, 2000))
	f.Tick()
	for _, m := range silent {
		m.AwayUntil = time.Hour
	}
	hold(t, f, j, job.HoldFailing)
}

func TestAJobFinishesOnTheMachinesThatItFitsThoughMostGiveItBack(t *testing.T) {
	for _, small := range []int{180, 255} {
		f := shardtest.New(1)
		f.Work = fixedWork(2 * time.Second)
		tooSmall(f.Enroll(300, 1)[:small])
		j := f.Submit(shardtest.Terms(3000, 1200))
		finish(t, f, j, time.Hour)
		checkResults(t, j)
	}
}

func TestAJobThatFitNoMachineLosesNoTaskOnceLargerOnesJoin(t *testing.T) {
	f := shardtest.New(1)
	f.Work = fixedWork(2 * time.Second)
	tooSmall(f.Enroll(180, 1))
	j := f.Submit(shardtest.Terms(3000, 1200))
	notice := hold(t, f, j, job.HoldFailing).Notice
	f.Enroll(120, 1)
	f.Apply(shard.AppendResume(nil, j.Order().ID, notice))
	if status := finish(t, f, j, time.Hour); status.Failed > 0 || status.Reads > 5*3000 {
		t.Fatalf("%d groups were given up, after %d reads", status.Failed, status.Reads)
	}
	checkResults(t, j)
}

func TestAHoldCountsTheWorkThatOwnersTookWithThem(t *testing.T) {
	f := shardtest.New(1)
	f.Enroll(40, 4)
	terms := shardtest.Terms(100, 6)
	terms.MergeMargin, terms.Combine = 1, false
	j := f.Submit(terms)
	f.Tick()
	goOffline(f, f.Machines[4*10:])
	f.RunFor(time.Minute)
	f.Enroll(hold(t, f, j, job.HoldOwners).OwnersMissing, 1)
	finish(t, f, j, time.Hour)
}

func TestMachinesThatDoNotFitOneJobStillWorkOnOthers(t *testing.T) {
	for _, cause := range []exchange.Failure{exchange.Disowned, exchange.TimeLimit} {
		f := shardtest.New(1)
		f.Work = fixedWork(2 * time.Second)
		small := f.Enroll(300, 1)[:180]
		heavy := f.Submit(shardtest.Terms(20_000, 2000))
		for _, m := range small {
			m.Misbehave = func(r *exchange.Report) bool {
				if m.Job() == heavy.Order().ID {
					r.Failure = cause
				}
				return true
			}
		}
		f.RunFor(270 * time.Second)
		// The small machines alone need 67 s for the groups.
		finish(t, f, f.Submit(shardtest.Terms(3000, 3000)), 90*time.Second)
		if status := finish(t, f, heavy, time.Hour); status.Reads > 20_000*42/10 {
			t.Errorf("%v: %d reads", cause, status.Reads)
		}
		checkResults(t, heavy)
	}
}

func TestTheLimitLiftsWhenOnlyMachinesThatAreTooSmallHaveRoom(t *testing.T) {
	f := shardtest.New(1)
	tooSmall(f.Enroll(300, 1)[:240])
	j := f.Submit(shardtest.Terms(3000, 240))
	if status := finish(t, f, j, time.Minute); !status.Lifted {
		t.Errorf("%+v", status)
	}
	checkResults(t, j)
}

func TestGroupsThatAreTooLongForAllDoNotBenchTheFleetBetweenTheirReaders(t *testing.T) {
	for _, every := range []uint32{10, 50} {
		f := shardtest.New(1)
		failSomeGroups(f.Enroll(300, 1), every, exchange.TimeLimit)
		j := f.Submit(shardtest.Terms(10_000, 10_000))
		runRegardless(f, j, 3*time.Minute)
		if status := j.Status(); status.State != job.Finished || status.Failed != 10_000/every {
			t.Errorf("with one group in %d: %+v", every, status)
		}
	}
}

func TestGroupsThatOnlyFourMachinesCanDoAreLeftToThem(t *testing.T) {
	for _, c := range []struct {
		cause   exchange.Failure
		absence time.Duration
	}{{exchange.TimeLimit, 0}, {exchange.Disowned, 0}, {exchange.Disowned, 5 * time.Minute}} {
		for seed := range uint64(2) {
			f := shardtest.New(seed)
			f.Work = fixedWork(time.Second)
			failSomeGroups(f.Enroll(300, 1)[4:], 10, c.cause)
			j := f.Submit(shardtest.Terms(10_000, 10_000))
			f.RunFor(2 * time.Minute)
			for _, m := range f.Machines[:4] {
				m.AwayUntil = f.Now + c.absence
			}
			finish(t, f, j, 20*time.Minute+c.absence-f.Now)
			checkResults(t, j)
		}
	}
}

func TestGroupsThatFitNoMachineAreGivenUpInTheEnd(t *testing.T) {
	f := shardtest.New(1)
	failSomeGroups(f.Enroll(300, 1), 50, exchange.Disowned)
	j := f.Submit(shardtest.Terms(10_000, 10_000))
	runRegardless(f, j, time.Hour)
	if status := j.Status(); status.State != job.Finished || status.Failed != 200 {
		t.Errorf("%+v", status)
	}
}

func TestGroupsThatAreTooLongForAllDoNotCostThoseThatFitFewMachines(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		f := shardtest.New(seed)
		f.Work = fixedWork(time.Second)
		for i, m := range f.Enroll(300, 1) {
			m.Misbehave = func(r *exchange.Report) bool {
				switch kind := r.Task.Index() % 10; {
				case r.Task.IsCombine():
				case kind == 1:
					r.Failure = exchange.TimeLimit
				case kind == 0 && i >= 4:
					r.Failure = exchange.Disowned
				}
				return true
			}
		}
		j := f.Submit(shardtest.Terms(10_000, 10_000))
		runRegardless(f, j, 12*time.Hour)
		if status := j.Status(); status.State != job.Finished || status.Failed != 1000 {
			t.Errorf("only the 1,000 that are too long should be given up: %+v", status)
		}
	}
}

func TestSmallMachinesEndNoTaskThoughTheirOwnersHaveHadResults(t *testing.T) {
	for seed := range uint64(4) {
		f := shardtest.New(seed)
		f.Work = fixedWork(5 * time.Second)
		for range 200 {
			tooSmall(f.Enroll(1, 4)[1:])
		}
		j := f.Submit(shardtest.Terms(3000, 3000))
		finish(t, f, j, 5*time.Minute)
		checkResults(t, j)
	}
}

func TestOneSlipEachDoesNotLiftTheLimit(t *testing.T) {
	for _, cause := range []exchange.Failure{exchange.Crashed, exchange.Disowned} {
		f := shardtest.New(1)
		machines := f.Enroll(2000, 1)
		failOnce(machines[:500], cause)
		failOnce(machines[500:501], exchange.Disowned)
		// At half the cap the fleet has room for 100,000 reads, and the job needs 80,500.
		if status := finish(t, f, f.Submit(shardtest.Terms(20_000, 100)), time.Hour); status.Lifted {
			t.Errorf("%v: %+v", cause, status)
		}
	}
}

func TestOwnersWhoseOneSlipSpentTheirLimitCountForTheLift(t *testing.T) {
	f := shardtest.New(1)
	f.Work = func(id ident.Task) time.Duration {
		if id.IsCombine() {
			return 20 * time.Second
		}
		return time.Second
	}
	// Each of the night's machines fails its first task, and is off until the day's have done the groups and left.
	night, day := f.Enroll(1000, 1), f.Enroll(1700, 1)
	failOnce(night, exchange.TimeLimit)
	for _, m := range day {
		m.AwayUntil = 5 * time.Second
	}
	j := f.Submit(shardtest.Terms(400, 2))
	for ; j.Status().Accepted < 400 && f.Now < time.Minute; f.Tick() {
		if status := j.Status(); status.Hold == job.HoldFailing {
			f.Apply(shard.AppendResume(nil, j.Order().ID, status.Notice))
		}
		for _, m := range night {
			if m.Misbehave == nil {
				m.AwayUntil = time.Minute
			}
		}
	}
	misbehave(night, nil)
	goOffline(f, day)
	f.Step = time.Second
	finish(t, f, j, 15*time.Minute)
}
