package shard_test

import (
	"strings"
	"testing"
	"time"

	"capline/internal/core/job"
	"capline/internal/core/roster"
	"capline/internal/core/shard"
	"capline/internal/core/shard/shardtest"
	"capline/internal/exchange"
)

// tooSmall makes machines give back every task at once, as those do that lack the memory for it.
func tooSmall(machines []*shardtest.Machine) {
	instantly(machines, func(r *exchange.Report) bool {
		r.Failure = exchange.Disowned
		return true
	})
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
	for _, m := range f.Machines[4*10:] {
		m.AwayUntil = 24 * time.Hour
		f.SetPresence(m.Enrollment, roster.Seen)
	}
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
