package policy_test

import (
	"fmt"
	"testing"
	"time"

	"capline/internal/kernel"
	"capline/internal/policy"
	"capline/internal/proto/feed"
)

// loseKey elects a leader that lacks the job's key for a while. Machines drop its tasks, and learn of them with their next reply.
func (f *fleet) loseKey(j *kernel.Job, gap time.Duration) {
	f.failOver()
	f.p = policy.New(f.k.View(), f.random)
	f.tell(feed.Update{}, 0)
	for _, m := range f.machines {
		m.queue, m.running, m.reports = nil, nil, nil
	}
	f.runFor(gap)
	f.p.Admit(j.Order().ID)
	for _, m := range f.machines {
		m.forgot = true
	}
}

func TestAMissingKeyCostsNoRead(t *testing.T) {
	t.Parallel()
	for _, seconds := range []time.Duration{10, 30, 119, 140, 1200} {
		for _, oldBids := range []bool{false, true} {
			t.Run(fmt.Sprint(seconds*time.Second, " old bids ", oldBids), func(t *testing.T) {
				t.Parallel()
				f, j := longTasks(t, 1)
				if f.loseKey(j, seconds*time.Second); oldBids {
					bidAsDrained(f, f.machines)
				}
				if f.ends(j, 6*time.Minute); j.Counts().Reads != 160 {
					t.Errorf("it took %d reads", j.Counts().Reads)
				}
			})
		}
	}
}

// The machines have been silent for long, and their bids are dealt the job's other cards as soon as its key is back.
func TestWhatIsDealtAfterAMissingKeyIsNotLostAtOnce(t *testing.T) {
	t.Parallel()
	for _, oldBids := range []bool{false, true} {
		for seed := range uint64(20) {
			f := newFleet(t, seed)
			f.step = 200 * time.Millisecond
			f.takes(20*time.Second, 30*time.Second)
			f.vary(f.enroll(12+int(seed%3), 1), [2]int{4, 16}, [2]float64{1, 1})
			asked := withMemory(terms(80, 32), 64)
			asked.Combine = false
			j := f.submit(asked)
			f.watchLimit(j, 16)
			f.runFor(5 * time.Second)
			if f.loseKey(j, 5*time.Minute); oldBids {
				bidAsDrained(f, f.machines)
			}
			f.ends(j, 10*time.Minute)
		}
	}
}

func TestANewLeaderCallsBackMachinesWhoseSuspensionHasJustEnded(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		f, j := handsFull(t, seed)
		f.suspend(f.machines[:5], true)
		f.runFor(time.Minute)
		f.suspend(f.machines[:5], false)
		f.failOver()
		f.ends(j, 45*time.Second)
	}
}

// stuckSibling has an owner with two machines. One dies during an election, and the other is stuck on a task but still bids.
// Its hand empties after freeAfter, unless that is zero, as when it learns that its task is decided. It is no quicker for that.
func stuckSibling(t *testing.T, seed uint64, freeAfter time.Duration) (*fleet, *kernel.Job) {
	f := newFleet(t, seed)
	f.step = 100 * time.Millisecond
	f.takes(6*time.Second, 7*time.Second)
	pair := f.enroll(1, 2)
	dead, stuck := pair[0], pair[1]
	f.enroll(12, 1)
	stuck.speed, stuck.insistent, dead.cores, dead.insistent = 0.01, true, 3, true
	asked := terms(20, 20)
	asked.Combine = false
	j := f.submit(asked)
	if !f.runUntil(2*time.Second, func() bool { return dead.dealt > 0 && stuck.dealt > 0 }) {
		t.Fatalf("seed %d: the two were dealt %d and %d tasks", seed, dead.dealt, stuck.dealt)
	}
	cutOff(pair[:1])
	f.failOver()
	freeAt := f.now + freeAfter
	f.eachStep = func() {
		if freeAfter > 0 && f.now == freeAt && len(stuck.running) > 0 {
			stuck.running[0].ends = f.now
		}
	}
	f.granted = func(m *machine, g *kernel.Grant) {
		if m == stuck && g.From() == kernel.Again {
			t.Errorf("seed %d, free after %v: at %v the stuck machine took over %v", seed, freeAfter, f.now, g.Held().Task)
		}
	}
	return f, j
}

func TestACallBackHandsNoTaskToAStuckMachineOfTheSameOwner(t *testing.T) {
	t.Parallel()
	const duringTheCall = 13800 * time.Millisecond
	for seed := range uint64(6) {
		f, j := stuckSibling(t, seed, time.Duration(seed%2)*duringTheCall)
		f.ends(j, time.Minute)
	}
}

// At none of these moments may it take over a task. A call back lasts over a second, so some fall within it, wherever it lies.
func TestAMachineThatSlowsAfterItsFirstTaskHoldsUpNoSmallJob(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		for freeAfter := time.Second; freeAfter < 30*time.Second; freeAfter += time.Second {
			f, j := stuckSibling(t, seed, freeAfter)
			if f.ends(j, 15*time.Minute); f.now > time.Minute {
				t.Errorf("seed %d, free after %v, took %v", seed, freeAfter, f.now)
			}
		}
	}
}
