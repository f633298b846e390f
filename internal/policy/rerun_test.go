package policy_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"capline/internal/kernel"
	"capline/internal/proto/feed"
	"capline/internal/proto/job"
)

// rerun starts another run of an ended job's input, of the groups that are not skipped. The machines keep one record for all runs.
func (f *fleet) rerun(before *kernel.Job, skip func(group uint32) bool, changes ...func(*job.Order)) *kernel.Job {
	parts, sum := before.Charges(skip)
	order := *before.Order()
	order.Rerun = &job.Rerun{Input: order.Input(), After: order.ID, Charges: sum}
	binary.BigEndian.PutUint64(order.ID[:], f.random.Uint64())
	binary.BigEndian.PutUint64(order.Seed[:], f.random.Uint64())
	for _, change := range changes {
		change(&order)
	}
	f.read[order.ID] = f.read[before.Order().ID]
	f.change(feed.Update{Open: []job.Order{order}})
	f.p.Admit(order.ID)
	f.runFor(time.Second)
	for n, part := range parts {
		f.steps = f.steps.Inherit(order.ID, uint32(n), part)
	}
	f.runUntil(time.Second, f.k.Job(order.ID).Inherited)
	return f.k.Job(order.ID)
}

func skipNone(uint32) bool { return false }

// The reference fleet has 22,000 owners, and this one a fifth as many of each kind, which leaves it a fifth of the room.
func newReferenceFleet(t *testing.T) *fleet {
	f := newFleet(t, 41)
	f.step = 100 * time.Millisecond
	f.takes(time.Second, 15*time.Second)
	f.vary(f.enroll(3900, 1), [2]int{2, 8}, [2]float64{0.5, 2})
	f.vary(f.enroll(460, 4), [2]int{2, 8}, [2]float64{0.5, 2})
	f.vary(f.enroll(37, 40), [2]int{2, 8}, [2]float64{0.7, 2})
	f.vary(f.enroll(3, 400), [2]int{8, 32}, [2]float64{1, 3})
	return f
}

func TestFiveRunsFinishUnderOneCapOnAFifthOfTheReferenceFleet(t *testing.T) {
	t.Parallel()
	f := newReferenceFleet(t)
	j := f.submit(terms(20_000, 100))
	for run := 1; ; run++ {
		f.finish(j, 10*time.Minute)
		if t.Logf("after run %d the largest exposure is %d", run, f.largestExposure(j)); run == 5 {
			break
		}
		j = f.rerun(j, skipNone)
	}
}

func TestARerunThatTheBudgetCannotFinishIsHeldUnreadAndASmallerOneRuns(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 7)
	f.enroll(120, 1)
	first := f.submit(terms(2000, 100))
	spent := f.finish(first, time.Minute).Reads

	whole := f.rerun(first, skipNone)
	status := f.held(whole, job.HoldOwners, time.Minute)
	if status.Reads != spent || !strings.Contains(status.Reason, "needs 8000 more reads") || !strings.Contains(status.Reason, "earlier runs") {
		t.Errorf("after %d reads, the rerun is %+v", spent, status)
	}
	f.steps = f.steps.Cancel(whole.Order().ID, "")
	f.runUntil(time.Second, whole.Ended)

	if status := f.finish(f.rerun(whole, func(group uint32) bool { return group%100 != 0 }), time.Minute); status.Accepted != 20 {
		t.Errorf("the rerun of 20 groups is %+v", status)
	}
}

func TestOneGroupIsRunAgainOnTheLeastFleetThatHasRoomForIt(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		f := newFleet(t, seed)
		asked := terms(500, 50)
		f.enroll(asked.Plan(0).OwnersNeeded+1, 1)
		first := f.submit(asked)
		f.finish(first, time.Minute)
		f.finish(f.rerun(first, func(group uint32) bool { return group != 3 }), time.Minute)
	}
}

func TestARerunOfManyFailedGroupsFinishesOnTheFleetThatItsPlanAsksFor(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.takes(10*time.Millisecond, 20*time.Millisecond)
	asked := terms(16_000, 800)
	asked.Combine = false
	f.enroll(42, 1)
	first := f.submit(asked)
	f.finish(first, time.Minute)
	f.enroll(asked.PlanRerun(2400, 42, slices.Collect(first.Exposures())).OwnersMissing, 1)
	second := f.rerun(first, func(group uint32) bool { return group%20 >= 3 })
	f.runUntil(time.Minute, func() bool { return second.Counts().Accepted > 500 })

	var snapshot bytes.Buffer
	loaded := new(kernel.Kernel)
	if err := errors.Join(f.k.Snapshot()(&snapshot), loaded.Restore(&snapshot)); err != nil || loaded.Job(second.Order().ID).FreshLeft() != second.FreshLeft() {
		t.Errorf("a snapshot changed the count of fresh cards, or failed: %v", err)
	}
	f.finish(second, time.Minute)
}

func TestAnOwnerWithManyMachinesGetsOnlyItsShareOfASmallRerunUnlessOthersStayAway(t *testing.T) {
	t.Parallel()
	const groups, limit, redone = 2000, 360, 80
	for _, othersCome := range []bool{true, false} {
		f := newFleet(t, 1)
		others := f.enroll(30, 1)
		asked := terms(groups, 2*limit)
		asked.Combine = false
		first := f.submit(asked)
		f.finish(first, 5*time.Minute)
		greedy, got := f.enroll(1, 24), 0
		f.vary(greedy, [2]int{16, 16}, [2]float64{1, 1})
		away(f, others[1:], !othersCome)
		f.finish(f.rerun(first, func(group uint32) bool { return group >= redone }), 2*time.Minute)
		for _, m := range greedy {
			got += m.dealt
		}
		if othersCome && got > (redone*2*limit+groups-1)/groups {
			t.Errorf("it got %d of %d groups", got, redone)
		}
	}
}
