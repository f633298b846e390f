package policy_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"capline/internal/cli/jobtext"
	"capline/internal/kernel/roster"
	"capline/internal/policy"
	"capline/internal/proto/api"
	"capline/internal/proto/job"
)

// Some of a fleet leave for good, before the job or with its work in hand. The job has no word from its customer, and far less than an hour.
func TestAddingExactlyTheOwnersThatAreMissingFinishesAJob(t *testing.T) {
	t.Parallel()
	held := 0
	for seed := range uint64(150) {
		f := newFleet(t, seed)
		f.step = 100 * time.Millisecond
		groups := 8 + f.random.Uint32N(400)
		asked := terms(groups, max(2, groups>>f.random.IntN(4)))
		asked.Checks, asked.Combine, asked.MergeMargin = 1+f.random.Uint32N(2), f.random.IntN(4) > 0, f.random.Uint32N(3)
		needed := asked.Plan(0).OwnersNeeded
		all := f.enroll(1+needed/2+f.random.IntN(2*needed), 1)
		f.vary(all, [2]int{1, 8}, [2]float64{0.5, 2})
		j := f.submit(asked)
		f.runFor(time.Duration(f.random.IntN(12)) * f.step)
		gone := all[f.random.IntN(len(all)):]
		for _, m := range gone {
			f.drop(m, 100*time.Hour)
		}
		f.runUntil(policy.LostAfter, j.Ended)
		f.setPresence(gone, roster.Seen)
		if f.runUntil(time.Minute, j.Ended) {
			continue
		}
		s := f.held(j, job.HoldOwners, 3*time.Minute)
		held++
		if f.enroll(s.OwnersMissing, 1); !f.runUntil(10*time.Minute, j.Ended) {
			t.Errorf("seed %d: it was held because %s, and then because %s", seed, s.Reason, f.status(j).Reason)
		}
	}
	if held < 50 {
		t.Errorf("only %d jobs were held", held)
	}
}

func TestAnOwnerWhoAddsALargerMachineIsCalled(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.enroll(3, 1)
	fourth := f.enroll(1, 2)
	lend(fourth[:1], 512)
	away(f, fourth[1:], true)
	j := f.submit(withMemory(terms(100, 100), 1024))
	f.runFor(time.Minute)
	f.held(j, job.HoldOwners, time.Second)
	fourth[1].awayUntil, fourth[1].onlyLots = 0, j.FreshLeft() == 0
	f.ends(j, 2*time.Minute)
}

func TestAResumeIsOfferedOnlyIfItWouldRaiseTheLimit(t *testing.T) {
	t.Parallel()
	for there, liftable := range map[int]bool{4: false, 12: true} {
		f := newFleet(t, 1)
		gone := f.enroll(21, 1)[there:]
		away(f, gone, true)
		f.setPresence(gone, roster.Seen)
		j := f.submit(terms(400, 200))
		s := f.held(j, job.HoldOwners, time.Minute)
		offered := slices.ContainsFunc(jobtext.Choices(api.JobStatus{Status: s}), func(c jobtext.Choice) bool { return strings.Contains(c.Command, "resume") })
		if f.resume(j, false); offered != liftable || j.Limit() > 100 != liftable {
			t.Errorf("with %d owners a resume is offered: %v, and the limit is then %d", there, offered, j.Limit())
		}
	}
}
