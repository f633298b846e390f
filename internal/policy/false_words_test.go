package policy_test

import (
	"fmt"
	"testing"
	"time"

	"capline/internal/kernel"
	"capline/internal/lab/long"
	"capline/internal/proto/exchange"
)

// falseWords are what a machine with right results can say of its times. Each is applied at every step.
var falseWords = map[string]func(f *fleet, m *machine){
	"nothing":       func(*fleet, *machine) {},
	"took no time":  func(_ *fleet, m *machine) { m.saysItWorked(time.Microsecond) },
	"took for ever": func(_ *fleet, m *machine) { m.saysItWorked(1000 * time.Hour) },
	"quickest":      func(_ *fleet, m *machine) { m.pace = quickestPace },
	"slowest":       func(_ *fleet, m *machine) { m.pace = slowestPace },
	"quickest, and took for ever": func(_ *fleet, m *machine) {
		m.pace = quickestPace
		m.saysItWorked(1000 * time.Hour)
	},
	"slowest, and took for ever": func(_ *fleet, m *machine) {
		m.pace = slowestPace
		m.saysItWorked(1000 * time.Hour)
	},
	"its placer is late": func(_ *fleet, m *machine) { m.inputDelay = 3 * time.Second },
	"anything": func(f *fleet, m *machine) {
		some := func() uint32 { return f.random.Uint32() >> f.random.IntN(33) }
		m.pace = exchange.Pace{Time: some(), Tasks: 64}
		m.tells = func(task) exchange.Progress { return exchange.Progress{WorkedMillis: some(), LeftMillis: some()} }
		m.saysItWorked(time.Duration(some()) * ms)
	},
}

func (m *machine) saysItWorked(d time.Duration) {
	m.behave = func(r *exchange.Report) bool {
		r.WorkedMicros = uint64(d.Microseconds())
		return true
	}
}

// The liar is the first to report, and never ends its later tasks. Nor does another machine. Tasks take 25 s, and may be kept for two hours.
// Every other run has an election, and each is followed by a merge and a rerun.
func TestNoWordOnTimesStallsAJobOrSpoilsOtherMachinesPaces(t *testing.T) {
	t.Parallel()
	long.Test(t)
	for name, say := range falseWords {
		for groups, seeds := range map[uint32]uint64{30: 24, 300: 4} {
			t.Run(fmt.Sprint(name, " of ", groups), func(t *testing.T) {
				t.Parallel()
				var longest time.Duration
				for seed := range seeds {
					f := newFleet(t, seed)
					f.step = 250 * ms
					f.takes(20*time.Second, 30*time.Second)
					f.tellTheTruth(f.enroll(60, 1))
					liar, honest := f.machines[0], f.machines[30]
					alwaysSay(f.machines[1:2], time.Second)
					f.eachStep = func() { say(f, liar) }
					run := func(j *kernel.Job) {
						began := f.now
						liar.cores, liar.speed, liar.running, liar.queue = 8, 2, nil, nil
						f.runFor(5 * time.Second)
						if liar.speed = 1e-4; seed%2 == 1 {
							f.failOver()
						}
						f.ends(j, time.Hour)
						longest = max(longest, f.now-began)
						if grants := j.Counts().Grants; grants > 4*uint64(groups) || honest.pace.Time > 4*exchange.EvenPace {
							t.Errorf("seed %d: it took %d grants, and an honest machine's pace is %v", seed, grants, honest.pace)
						}
					}
					j := f.submit(withLimit(terms(groups, groups), 3600))
					run(j)
					f.merge(liar.enrollment, f.machines[2].enrollment)
					run(f.rerun(j, skipNone))
				}
				t.Logf("the longest run took %v", longest)
			})
		}
	}
}
