package shard_test

import (
	"testing"
	"time"

	"capline/internal/core/job"
	"capline/internal/core/shard"
	"capline/internal/core/shard/shardtest"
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

// Sparing machines the blame for a task that has failed elsewhere too is tempting, and fails this test.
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
