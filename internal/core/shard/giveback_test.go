package shard_test

import (
	"strings"
	"testing"
	"time"

	"capline/internal/core/job"
	"capline/internal/core/roster"
	"capline/internal/core/shard/shardtest"
	"capline/internal/exchange"
)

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
