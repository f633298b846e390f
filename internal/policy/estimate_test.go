package policy_test

import (
	"fmt"
	"testing"
	"time"

	"capline/internal/kernel"
	"capline/internal/lab/knownbugs"
	"capline/internal/proto/exchange"
	"capline/internal/proto/spec"
)

func (f *fleet) tellTheTruth(machines []*machine) {
	for _, m := range machines {
		m.tells = func(t task) exchange.Progress {
			return exchange.Progress{WorkedMillis: exchange.Millis(t.work - (t.ends - f.now)), LeftMillis: exchange.Millis(t.ends - f.now)}
		}
	}
}

func alwaysSay(machines []*machine, left time.Duration) {
	for _, m := range machines {
		m.speed = 1e-4
		m.tells = func(task) exchange.Progress {
			return exchange.Progress{WorkedMillis: 1, LeftMillis: exchange.Millis(left)}
		}
	}
}

func TestAMachineThatAlwaysSaysItIsNearlyDoneHoldsNoJobUp(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.step = 100 * ms
	f.takes(20*time.Second, 30*time.Second)
	f.tellTheTruth(f.enroll(80, 1))
	alwaysSay(f.enroll(10, 1), time.Second)
	f.finish(f.submit(withLimit(terms(200, 100), 3600)), 10*time.Minute)
}

// Stallers say that their tasks will take an hour, which has each copied. Their accomplices are the quickest machines there are, or only claim to be.
// They draw a few cards to be timed, or none so as not to be, keep the rest of their room, and stand idle.
func TestAStallersAccompliceGetsItsCopyNoMoreOftenThanItCouldDrawAChosenGroup(t *testing.T) {
	t.Parallel()
	const honest, stallers, spies, groups, limit = 1500, 400, 20, 10_000, 50
	chances := map[string]float64{}
	for name, speed := range map[string]float64{"quick": 50, "boasting": 1, "untimed": 1, "modest": 1} {
		var copies, theirs float64
		for seed := range uint64(2) {
			f := newFleet(t, seed)
			f.step = 250 * ms
			f.takes(10*time.Second, 40*time.Second)
			f.vary(f.enroll(honest, 1), [2]int{1, 2}, usual)
			f.tellTheTruth(f.machines)
			alwaysSay(f.enroll(stallers, 1), time.Hour)
			them := f.enroll(spies, 1)
			f.vary(them, [2]int{8, 8}, [2]float64{speed, speed})
			f.eachStep = func() {
				for _, m := range them {
					if m.onlyLots = m.dealt >= 8 || name == "untimed"; name != "modest" {
						m.pace = exchange.Pace{Time: 1, Tasks: 64}
					}
				}
			}
			f.granted = func(m *machine, g *kernel.Grant) {
				if g.From() == kernel.Won {
					if copies++; m.enrollment > honest+stallers {
						theirs++
					}
				}
			}
			asked := withLimit(terms(groups, 2*limit), 100)
			asked.Combine = false
			f.finish(f.submit(asked), time.Hour)
		}
		chances[name] = theirs / copies / spies
		if t.Logf("%s: one got %.2f%% of %.0f copies", name, 100*chances[name], copies); copies < stallers || chances[name] > 2.0*limit/groups {
			t.Errorf("%s: the bound is %.2f%%", name, 200.0*limit/groups)
		}
	}
	if chances["boasting"] > 2*chances["modest"] || chances["quick"] < chances["modest"] {
		t.Errorf("their chances were %v", chances)
	}
	t.Run("untimed", func(t *testing.T) {
		knownbugs.Expect(t, "k20-owners-in-league", chances["untimed"] > 2.0/(honest+spies), fmt.Sprint("their chances were ", chances))
	})
}

func TestASleepersLongTaskIsNotDealtAgainWhileTheJobHasOtherWork(t *testing.T) {
	t.Parallel()
	for sleeps, retried := range map[time.Duration]bool{10 * time.Minute: false, 100 * time.Hour: true} {
		f := newFleet(t, 1)
		f.step = 500 * ms
		f.takes(5*time.Minute, 6*time.Minute)
		sleeper := f.enroll(40, 1)[0]
		asked := withLimit(terms(400, 200), 900)
		asked.Combine = false
		j, further := f.submit(asked), 0
		f.granted = func(_ *machine, g *kernel.Grant) {
			if g.From() == kernel.Won {
				further++
			}
		}
		f.runFor(40 * time.Minute)
		sleeper.awayUntil = f.now + sleeps
		if f.runFor(31 * time.Minute); further > 0 != retried || j.FreshLeft() == 0 {
			t.Errorf("a sleep of %v made %d retries, with %d fresh cards left", sleeps, further, j.FreshLeft())
		}
	}
}

func TestAMachineThatLacksAnAbilityIsDealtNothingOfAJobThatNeedsIt(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	lacking := f.enroll(30, 1)[0]
	lacking.lacks = spec.Tensors
	asked := withMemory(terms(400, 200), 16)
	asked.Function.Needs = spec.Tensors
	if f.finish(f.submit(asked), time.Minute); lacking.dealt > 0 {
		t.Errorf("it was dealt %d tasks", lacking.dealt)
	}
}

func TestAPlacerThatIsAlwaysALittleLateExcusesNoMachineThatHasGone(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.step = 100 * ms
	f.takes(5*time.Second, 6*time.Second)
	machines := f.enroll(90, 1)
	machines[0].insistent, machines[0].inputDelay = true, 2*time.Second
	j := f.submit(terms(40, 40))
	f.runFor(2 * time.Second)
	for _, m := range machines[70:] {
		f.drop(m, time.Hour)
	}
	f.finish(j, 90*time.Second)
}

// Among many placers one is always late. The job's share for guesses is one copy.
func TestOneLatePlacerOfManyExcusesNoMachineOfTheOthers(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.step = 100 * ms
	f.takes(5*time.Second, 6*time.Second)
	machines := f.enroll(90, 1)
	for _, m := range machines {
		m.insistent = true
	}
	machines[40].onlyLots, machines[40].inputDelay = true, 5*time.Second
	asked := terms(40, 40)
	asked.Combine = false
	j := f.submit(asked)
	f.runFor(2 * time.Second)
	machines[40].onlyLots = false
	f.runFor(time.Second)
	for _, m := range machines[70:] {
		f.drop(m, time.Hour)
	}
	f.finish(j, 25*time.Second)
}

// Nobody tells a new leader of the machines that left while it was elected.
func TestAJobsLastGroupsDoNotWaitForMachinesThatLeftDuringAnElection(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.step = 100 * ms
	f.takes(2*time.Second, 3*time.Second)
	machines := f.enroll(1000, 1)
	asked := terms(2000, 100)
	asked.Combine = false
	j := f.submit(asked)
	f.runUntil(time.Minute, func() bool { return j.FreshLeft() == 0 })
	cutOff(machines[:100])
	f.failOver()
	f.ends(j, 22*time.Second)
}

func TestAShortRestartCostsASmallJobsLongTaskNoRead(t *testing.T) {
	t.Parallel()
	restartMidway(t, 10*time.Minute, true)
	restartMidway(t, 2*time.Minute, false)
}

// A machine foresees a task's end only once it has finished a document.
func restartMidway(t *testing.T, after time.Duration, foresees bool) {
	f := newFleet(t, 1)
	f.step = 500 * ms
	f.takes(20*time.Minute, 20*time.Minute)
	f.tellTheTruth(f.enroll(40, 1))
	for _, m := range f.machines {
		if truth := m.tells; !foresees {
			m.tells = func(t task) exchange.Progress { return exchange.Progress{WorkedMillis: truth(t).WorkedMillis} }
		}
	}
	asked := withLimit(terms(4, 4), 3600)
	asked.Combine = false
	j := f.submit(asked)
	f.runFor(after)
	for _, m := range f.machines {
		if m.dealt > 0 {
			m.awayUntil = f.now + time.Minute
			f.p.Gone(m.id)
		}
	}
	if f.finish(j, 22*time.Minute-after); j.Counts().Reads != 8 {
		t.Errorf("it took %d reads", j.Counts().Reads)
	}
}
