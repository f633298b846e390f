package policy_test

import (
	"math"
	"testing"
	"time"

	"capline/internal/proto/feed"
)

func TestAJobExpectsTheMachinesOfShardsThatEndBeforeIt(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.step = 50 * time.Millisecond
	f.takes(time.Second, time.Second)
	f.enroll(500, 1)
	j := f.submit(terms(40_000, 1000))
	f.runFor(30 * time.Second)
	for _, c := range []struct{ work, faster float64 }{{10, 1}, {1, 1}, {0.5, 4.0 / 3}, {0, 2}} {
		other := f.p.Backlog()
		other.Work *= c.work
		lastsFor := func(others ...feed.Backlog) float64 {
			f.otherShards = others
			f.tell(feed.Update{}, len(f.presence))
			progress, _ := f.p.Progress(j.View())
			return progress.Flow.FreshFor.Seconds()
		}
		if alone, beside := lastsFor(), lastsFor(other); math.Abs(alone/beside/c.faster-1) > 0.02 {
			t.Errorf("its cards last %.1f s alone, and %.1f s beside a like shard with %v times the work", alone, beside, c.work)
		}
	}
}

func TestMachinesDrawInBatchesUntilAJobsEnd(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.step, f.batches = 100*time.Millisecond, true
	f.takes(time.Second, 15*time.Second)
	f.vary(f.enroll(1000, 1), [2]int{2, 8}, [2]float64{0.5, 2})
	j := f.submit(terms(60_000, 1200))
	requestsIn5s := func() int {
		before := f.requests
		f.runUntil(5*time.Second, j.Ended)
		return f.requests - before
	}
	f.runFor(time.Minute)
	steady, most := requestsIn5s(), 0
	for !j.Ended() && f.now < 10*time.Minute {
		most = max(most, requestsIn5s())
	}
	// A request for each task would be about four times the steady rate.
	if t.Logf("%d requests in a steady 5 s, and at most %d", steady, most); !j.Ended() || 2*most > 5*steady {
		t.Error("the end is a storm of requests, or never comes")
	}
}

func TestResultsOfLongTasksShareRequestsBeforeMostHaveComeBack(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.step, f.batches = 100*time.Millisecond, true
	f.takes(10*time.Second, 70*time.Second)
	f.vary(f.enroll(1000, 1), [2]int{4, 4}, [2]float64{0.5, 2})
	for range 10 {
		f.submit(terms(2000, 200))
	}
	f.runFor(90 * time.Second)
	hurried := 0
	for _, m := range f.machines {
		if m.prompt {
			hurried++
		}
	}
	if hurried > len(f.machines)/4 {
		t.Errorf("%d machines report each result at once, minutes before any job ends", hurried)
	}
}

func TestASmallJobHurriesOnlyItsOwnResults(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.step, f.batches = 100*time.Millisecond, true
	f.takes(10*time.Second, 70*time.Second)
	f.vary(f.enroll(500, 1), [2]int{8, 8}, [2]float64{0.5, 2})
	large := f.submit(terms(100_000, 4000)).Order().ID
	f.runFor(2 * time.Minute)
	small, hurried := f.submit(terms(200, 20)).Order().ID, 0
	f.runFor(5 * time.Second)
	for _, m := range f.machines {
		if m.advice.Hurries(large) {
			t.Fatal("a machine is to report each result at once, for a job that has half an hour to go")
		}
		if m.advice.Hurries(small) {
			hurried++
		}
	}
	if hurried == 0 {
		t.Error("no machine is to hurry for the small job")
	}
}
