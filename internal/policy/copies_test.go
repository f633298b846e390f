package policy_test

import (
	"testing"
	"time"

	"capline/internal/kernel"
)

// No task here is out for four long ones, so every copy is on its machine's word.
func TestCopiesOfSlowAttemptsLeaveHalfOfTheSpareReadsForRetries(t *testing.T) {
	t.Parallel()
	const owners, groups, limit = 96, 800, 20
	f := newFleet(t, 1)
	f.step = 250 * ms
	f.takes(20*time.Second, 30*time.Second)
	machines := f.enroll(owners, 1)
	f.vary(machines, [2]int{16, 16}, [2]float64{1, 1})
	for i, m := range machines[:24] {
		alwaysSay(machines[i:i+1], time.Hour<<(i/2))
		m.speed = 0.25
	}
	asked := withLimit(terms(groups, 2*limit), 3600)
	asked.Combine = false
	j := f.submit(asked)
	f.finish(j, 20*time.Minute)
	if copies, spare := j.Counts().Reads-2*groups, uint64(owners*limit-2*groups); copies == 0 || copies > spare/2 {
		t.Errorf("copies took %d of %d spare reads", copies, spare)
	}
}

func TestAnOverloadAtTheEndOfAJobWithLongTasksCostsAHundredthOfAReadAGroup(t *testing.T) {
	t.Parallel()
	const groups = 200
	f := newFleet(t, 1)
	f.step = 250 * ms
	f.takes(40*time.Second, 60*time.Second)
	f.tellTheTruth(f.enroll(90, 1))
	asked := withLimit(terms(groups, groups), 3600)
	asked.Combine = false
	j := f.submit(asked)
	f.runUntil(time.Hour, func() bool { return j.Counts().Reads >= 2*groups })
	for _, m := range f.machines {
		if m.inputDelay, m.insistent = 20*time.Second, true; len(m.running) > 0 {
			m.awayUntil = f.now + 90*time.Second
		}
	}
	for _, m := range f.enroll(20, 1) {
		m.inputDelay, m.insistent = 20*time.Second, true
	}
	if f.finish(j, 10*time.Minute); j.Counts().Reads > 2*groups+1+groups/100 {
		t.Errorf("it took %d reads", j.Counts().Reads)
	}
}

func TestLotsAreAmongThoseWhoHaveAJobsDataWhileTheySuffice(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.step = 100 * ms
	f.takes(time.Second, 4*time.Second)
	fetched(f.enroll(100, 1)...)
	f.enroll(3000, 1)
	j, holders, others := f.submit(withData(terms(100, 10))), 0, 0
	f.changed = func(h kernel.Held) {
		for _, e := range j.View().Named(h.Task) {
			if e <= 100 {
				holders++
			} else {
				others++
			}
		}
	}
	if f.finish(j, time.Minute); holders == 0 || others > 0 {
		t.Errorf("lots named %d who have it, and %d who had to be passed over", holders, others)
	}
}

// Machines differ 80-fold and leave every 12 minutes, and retries alone take most of the spare reads.
func TestCopiesOfSlowAttemptsLeaveATightJobTheReadsForItsLosses(t *testing.T) {
	t.Parallel()
	const jobs = 96 // The mean of twelve moves by 0.07 with any change in the order of draws.
	reads, raised := 0.0, 0
	for seed := range uint64(jobs) {
		f := newFleet(t, seed)
		f.step = time.Second
		f.takes(time.Minute, 4*time.Minute)
		f.vary(f.enroll(102+int(seed%8), 1), [2]int{1, 2}, [2]float64{0.5, 40})
		f.tellTheTruth(f.machines)
		f.eachStep = func() {
			for _, m := range f.machines {
				if f.now > m.awayUntil && f.random.IntN(720) == 0 {
					f.drop(m, time.Duration(f.random.ExpFloat64()*float64(4*time.Minute)))
				}
			}
		}
		j := f.submit(withLimit(terms(400, 40), 3600))
		f.ends(j, 3*time.Hour)
		if reads += f.readsPerGroup(j) / jobs; f.largestExposure(j) > 20 {
			raised++
		}
	}
	if t.Logf("they took %.2f reads a group", reads); reads > 4.8 {
		t.Fail()
	}
	if raised > 0 {
		t.Errorf("the limit rose in %d of %d jobs", raised, jobs)
	}
}
