package policy_test

import (
	"math"
	"testing"
	"time"

	"capline/internal/kernel"
	"capline/internal/proto/exchange"
)

var slowestPace, quickestPace = exchange.Pace{Time: math.MaxUint32, Tasks: 64}, exchange.Pace{Time: 1, Tasks: 64}

// stallFirst has the next machine to be dealt a task never finish it, and always say that it is nearly done with a huge one. It returns the task's two readers.
func (f *fleet) stallFirst() (staller, partner *machine) {
	var stalled kernel.Held
	f.granted = func(m *machine, g *kernel.Grant) {
		if staller == nil {
			staller, stalled, m.speed = m, g.Held(), 1e-6
			m.tells = func(task) exchange.Progress { return exchange.Progress{WorkedMillis: 1e9, LeftMillis: 1000} }
		} else if partner == nil && g.Held() == stalled {
			partner = m
		}
	}
	if !f.runUntil(10*time.Minute, func() bool { return partner != nil }) {
		f.t.Fatal("the task has no second reader")
	}
	return staller, partner
}

func TestNoWordOnATasksSizeKeepsItFromBeingCopied(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		groups uint32
		step   func(f *fleet, staller, partner *machine)
	}{
		"its partner has no record": {4, func(*fleet, *machine, *machine) {}},
		"its partner boasts":        {40, func(_ *fleet, _, partner *machine) { partner.pace = quickestPace }},
		"it hangs up after each letter": {4, func(f *fleet, staller, _ *machine) {
			if f.now > 15*time.Second {
				f.p.Gone(staller.id)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, 1)
			f.step = 100 * ms
			f.takes(20*time.Second, 30*time.Second)
			f.tellTheTruth(f.enroll(40, 1))
			j := f.submit(withLimit(terms(c.groups, c.groups), 3600))
			staller, partner := f.stallFirst()
			f.eachStep = func() {
				staller.pace = exchange.Pace{Time: exchange.EvenPace, Tasks: 64}
				c.step(f, staller, partner)
			}
			f.finish(j, 20*time.Minute)
		})
	}
}

// With two owners a task can have no copy, so only its loss lets the staller's sound sibling have it.
func TestNoWordMovesTheTimeForWhichAMachineMayKeepATask(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.step = 100 * ms
	f.takes(20*time.Second, 30*time.Second)
	f.enroll(2, 2)
	asked := withLimit(terms(20, 20), 100)
	asked.Combine = false
	j := f.submit(asked)
	staller, _ := f.stallFirst()
	f.eachStep = func() { staller.pace = slowestPace }
	f.finish(j, 20*time.Minute)
}

func TestTheFirstMachineToReportDoesNotSetAJobsTimesByItsPace(t *testing.T) {
	t.Parallel()
	for name, pace := range map[string]exchange.Pace{"none": {}, "slowest": slowestPace, "quickest": quickestPace} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, 1)
			f.step = 100 * ms
			f.takes(20*time.Second, 30*time.Second)
			f.tellTheTruth(f.enroll(60, 1))
			liar := f.machines[0]
			liar.cores, liar.speed = 16, 2
			j := f.submit(withLimit(terms(60, 60), 3600))
			f.machines[1].behave = func(*exchange.Report) bool { return false }
			f.machines[1].owesElsewhere = true
			f.eachStep = func() {
				if liar.dealt > 0 {
					liar.pace = pace
				}
			}
			if f.finish(j, 10*time.Minute); f.readsPerGroup(j) > 4.5 {
				t.Errorf("it took %.2f reads a group", f.readsPerGroup(j))
			}
		})
	}
}

func TestStallersAreCopiedThoughTheShareForSlowMachinesCannotCoverThemAll(t *testing.T) {
	t.Parallel()
	for _, owners := range []int{44, 48, 52} {
		f := newFleet(t, 1)
		f.step = 250 * ms
		f.takes(20*time.Second, 30*time.Second)
		f.tellTheTruth(f.enroll(owners, 1))
		alwaysSay(f.enroll(2, 10), time.Second)
		asked := withLimit(terms(200, 20), 3600)
		asked.Combine = false
		f.finish(f.submit(asked), 20*time.Minute)
	}
}

// A job of one group has no times, so only that ceiling ends the wait for a machine that seems to restart.
func TestHangingUpAfterEachLetterKeepsNoTaskForEver(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.step = 100 * ms
	f.takes(20*time.Second, 30*time.Second)
	f.enroll(40, 1)
	j := f.submit(withLimit(terms(1, 1), 100))
	staller, _ := f.stallFirst()
	f.runFor(time.Minute)
	f.eachStep = func() { f.p.Gone(staller.id) }
	f.finish(j, 10*time.Minute)
}
