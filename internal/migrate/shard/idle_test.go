package shard_test

import (
	"fmt"
	"testing"
	"time"

	"capline/internal/migrate/job"
	"capline/internal/migrate/shard/shardtest"
	"capline/internal/proto/exchange"
)

// vices are the ways to be done with a task at once, and so to stand idle while honest machines work.
func vices(f *shardtest.Fleet) map[string]func(*exchange.Report) bool {
	return map[string]func(*exchange.Report) bool{"lie": lie(f), "fail": crash, "hoard": abandon}
}

func instantly(machines []*shardtest.Machine, how func(*exchange.Report) bool) {
	for _, m := range machines {
		m.Speed, m.Misbehave = 1000, how
	}
}

func TestAJobThatOpensWhileOnlyBadMachinesAreIdleIsNeitherHeldNorSpoiled(t *testing.T) {
	for _, vice := range []string{"lie", "fail", "hoard"} {
		for _, groups := range []uint32{1, 20, 600, 3000} {
			t.Run(fmt.Sprint(vice, groups), func(t *testing.T) {
				for seed := range uint64(4) {
					f := shardtest.New(seed)
					f.Work = fixedWork(time.Second)
					for _, m := range f.Enroll(500, 1) {
						m.AwayUntil = 15 * time.Second // at work for another shard
					}
					instantly(f.Enroll(60, 1), vices(f)[vice])
					j := f.Submit(shardtest.Terms(groups, groups))
					finish(t, f, j, time.Minute)
					checkResults(t, j)
				}
			})
		}
	}
}

func TestATinyJobIsNotKeptForTheLiarsWhoReadItFirst(t *testing.T) {
	const task = 15 * time.Second
	for seed := range uint64(4) {
		f := shardtest.New(seed)
		f.Work = fixedWork(task)
		for _, m := range f.Enroll(255, 1) {
			m.AwayUntil = task
		}
		instantly(f.Enroll(19, 6), lie(f))
		j := f.Submit(shardtest.Terms(20, 20))
		// The honest come free, produce, check and combine.
		if status := finish(t, f, j, 5*task); status.Reads > 12*20 {
			t.Errorf("%d reads", status.Reads)
		}
		checkResults(t, j)
	}
}

func TestAJobFinishesThoughHalfOfTheOwnersAlwaysFail(t *testing.T) {
	f := shardtest.New(1)
	f.Work = fixedWork(time.Second)
	f.Enroll(300, 1)
	instantly(f.Enroll(330, 1), crash)
	j := f.Submit(shardtest.Terms(3000, 300))
	finish(t, f, j, time.Minute)
	checkResults(t, j)
}

func TestABrokenFunctionIsHeldSoonOnAProvenFleetAndInTheEndOnOneThatIsMostlyAway(t *testing.T) {
	f := shardtest.New(1)
	f.Enroll(1000, 1)
	finish(t, f, f.Submit(shardtest.Terms(5000, 5000)), time.Minute)
	misbehave(f.Machines, crash)
	if status := hold(t, f, f.Submit(shardtest.Terms(20, 20)), job.HoldFailing); status.Reads > 4*20 {
		t.Errorf("a proven fleet read it %d times", status.Reads)
	}

	f = shardtest.New(1)
	misbehave(f.Enroll(40, 1), crash)
	for _, m := range f.Enroll(200, 1) {
		m.AwayUntil = time.Hour
	}
	if status := hold(t, f, f.Submit(shardtest.Terms(2000, 2000)), job.HoldFailing); status.Reads > 500 {
		t.Errorf("a fleet that is mostly away read it %d times", status.Reads)
	}
}

func TestAFewHonestOwnersAreNotBenchedForDisagreeingWithLiars(t *testing.T) {
	for seed := range uint64(4) {
		f := shardtest.New(seed)
		for _, m := range f.Enroll(4, 1) {
			m.AwayUntil = 2 * time.Second
		}
		instantly(f.Enroll(4, 1), lie(f))
		// The four need 20 s for their 800 tasks.
		finish(t, f, f.Submit(shardtest.Terms(200, 200)), 27*time.Second)
	}
}

func TestThePartsOfACombineDoNotWaitLongerForEachLiarWhoReadTheWhole(t *testing.T) {
	f := shardtest.New(1)
	f.Step, f.Work = 20*time.Millisecond, fixedWork(time.Second/3)
	f.Enroll(600, 1)
	instantly(f.Enroll(400, 1), lie(f))
	j := f.Submit(shardtest.Terms(6000, 6000))
	finish(t, f, j, 15*time.Second)
	checkResults(t, j)
}

func TestABrokenJobDoesNotWaitForOwnersWhoAreOffline(t *testing.T) {
	f := shardtest.New(1)
	f.Enroll(300, 1)
	goOffline(f, f.Enroll(300, 1))
	misbehave(f.Machines, crash)
	if status := hold(t, f, f.Submit(shardtest.Terms(20_000, 2000)), job.HoldFailing); status.Reads > 600 {
		t.Errorf("it was read %d times", status.Reads)
	}
	misbehave(f.Machines, nil)
	finish(t, f, f.Submit(shardtest.Terms(2000, 2000)), 5*time.Second)
}
