package policy_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"capline/internal/kernel"
	"capline/internal/lab/knownbugs"
	"capline/internal/proto/job"
)

// A standstill is a job that only a higher limit would finish, unless some machines come round.
type standstill struct {
	*fleet
	job       *kernel.Job
	comeRound func()
}

// looksAlike plays a standstill twice, and reports whether it stood. The two are the same for some time, in which a rise is the right answer to the first.
// In the second the machines then come round, and the job ends under its limit, so a rise would have cost its merge margin for nothing.
func looksAlike(t *testing.T, same time.Duration, begin func() standstill) (stood bool, reason string) {
	lasting, passing := begin(), begin()
	lasting.runFor(same)
	passing.runFor(same)
	if lasting.job.Ended() {
		return false, ""
	}
	if *lasting.job.Counts() != *passing.job.Counts() || !bytes.Equal(lasting.job.Note(), passing.job.Note()) {
		t.Errorf("the two differ: %+v and %+v", lasting.job.Counts(), passing.job.Counts())
	}
	limit := passing.job.Limit()
	passing.comeRound()
	if passing.ends(passing.job, 20*time.Minute); passing.job.Limit() > limit {
		t.Errorf("the limit rose from %d to %d though the machines came round", limit, passing.job.Limit())
	}
	return true, lasting.status(lasting.job).Reason
}

func TestKnownOwnersWhoNeverBidLookLikeAnOutage(t *testing.T) {
	t.Parallel()
	stood, reason := looksAlike(t, 3*time.Hour, func() standstill {
		f := newFleet(t, 1)
		f.step = time.Second
		f.enroll(14, 1)
		absent := f.enroll(16, 1)
		cutOff(absent)
		return standstill{f, f.submit(terms(400, 200)), func() { away(f, absent, false) }}
	})
	knownbugs.Expect(t, "k27-owners-who-never-bid-hold-job", stood, reason)
}

func TestKnownFalseWaitsLookLikeWaitsBehindAnotherShardsTask(t *testing.T) {
	t.Parallel()
	asked := terms(60, 38)
	asked.Combine = false
	stood, reason := looksAlike(t, 30*time.Minute, func() standstill {
		f, j := jobBesideFalseWaits(t, 2, 8, asked)
		return standstill{f, j, func() {
			for _, m := range f.machines[:2] {
				m.speed = 1
				for i := range m.running {
					m.running[i].ends = f.now
				}
			}
		}}
	})
	knownbugs.Expect(t, "false-waits-stall-a-tight-job", stood, reason)
}

// The honest owners alone have the room for the job's 240 reads, but those who have some left may have read its last groups.
func TestKnownHoardersLookLikeMachinesThatARestartWillMend(t *testing.T) {
	t.Parallel()
	const jobs = 40
	held := 0
	for seed := range uint64(jobs) {
		stood, _ := looksAlike(t, 10*time.Minute, func() standstill {
			f := newFleet(t, seed)
			f.step = 100 * time.Millisecond
			f.enroll(16, 1)
			hoarders := f.enroll(8, 1)
			f.misbehave(hoarders, 1, hoard)
			return standstill{f, f.submit(terms(60, 30)), func() {
				for _, m := range hoarders {
					m.behave, m.queue, m.hoarded = nil, slices.Concat(m.queue, m.hoarded), nil
				}
			}}
		})
		if stood {
			held++
		}
	}
	knownbugs.Expect(t, "hoarders-hold-a-tight-job", held > 0, fmt.Sprint(held, " of ", jobs, " jobs were ", job.Held))
}
