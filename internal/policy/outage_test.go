package policy_test

import (
	"testing"
	"time"

	"capline/internal/kernel"
	"capline/internal/kernel/roster"
	"capline/internal/policy"
	"capline/internal/proto/feed"
	"capline/internal/proto/job"
)

// cutOff keeps machines from the shard, though the directory goes on hearing them.
func cutOff(machines []*machine) {
	for _, m := range machines {
		m.awayUntil = 100 * time.Hour
	}
}

func TestTheHourRunsOnlyWhileOwnersWithNoRoomReachTheShard(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		others    roster.Presence
		data      bool
		newLeader bool
	}{
		"the others never bid":       {others: roster.Reachable},
		"the others are away":        {others: roster.Seen},
		"a new leader knows no data": {others: roster.Reachable, data: true, newLeader: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, 1)
			f.step = 100 * time.Millisecond
			spent, others, asked := f.enroll(135, 1), f.enroll(100, 1), terms(2000, 84)
			cutOff(others)
			if f.setPresence(others, c.others); c.data {
				asked = withData(asked)
				fetched(f.machines...)
			}
			j := f.submit(asked)
			f.held(j, job.HoldOwners, 20*time.Minute)
			if cutOff(spent); c.newLeader {
				f.failOver()
			}
			f.watchLimit(j, 42)
			f.step = time.Second
			f.runFor(2 * time.Hour)
			away(f, spent, false)
			f.runFor(55 * time.Minute)
			f.eachStep = nil
			f.ends(j, 2*time.Hour)
		})
	}
}

// Its owners are more than could be called, a usual round at a time, before the first were forgotten.
func TestTheHourRunsInALargeFleet(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.step = 500 * time.Millisecond
	f.enroll(13_000, 1)
	others := f.enroll(11_000, 1)
	cutOff(others)
	f.setPresence(others, roster.Seen)
	asked := terms(8000, 2)
	asked.Combine = false
	j := f.submit(asked)
	f.held(j, job.HoldOwners, 6*time.Minute)
	if f.runFor(5 * time.Minute); job.ReadNote(j.Note()).ShortMinutes < 4 {
		t.Errorf("of five minutes %d count", job.ReadNote(j.Note()).ShortMinutes)
	}
}

func TestNoLimitRisesForWorkInHandOfMachinesThatOnlyTheDirectoryHears(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		f, all := tightFleet(t, seed)
		j := f.submit(terms(400, 200))
		f.watchLimit(j, 100)
		f.runFor(time.Duration(10+f.random.IntN(40)) * f.step)
		cutOff(all[f.random.IntN(len(all)/2):])
		if f.runFor(time.Duration(150+f.random.IntN(300)) * time.Second); seed%3 == 0 {
			f.failOver()
			f.runFor(3 * time.Minute)
		}
		away(f, all, false)
		f.ends(j, 10*time.Minute)
	}
}

func TestAJobThatWasResumedStillWaitsOutALaterOutage(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		f := newFleet(t, seed)
		f.step = 100 * time.Millisecond
		f.takes(2*time.Second, 4*time.Second)
		all := f.enroll(21, 1)
		f.vary(all, [2]int{16, 16}, [2]float64{1, 1})
		cutOff(all)
		j := f.submit(terms(400, 200))
		f.runFor(time.Second)
		resumed := job.ReadNote(j.Note())
		resumed.Impatient = true
		f.steps = f.steps.Decided(kernel.Commands{}.SetNote(j.Order().ID, resumed.Encode()))
		f.runFor(time.Second)
		f.failOver()
		f.watchLimit(j, 100)
		away(f, all, false)
		f.runFor(time.Second)
		cutOff(all[7:])
		f.runFor(policy.LostAfter + time.Second)
		f.setPresence(all[7:], roster.Seen)
		f.runFor(5 * time.Minute)
		away(f, all, false)
		f.setPresence(all, roster.Reachable)
		f.ends(j, 10*time.Minute)
	}
}

func TestAResumeEndsTheWaitForSuspendedOwners(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		f := newFleet(t, seed)
		f.step = 100 * time.Millisecond
		f.takes(2*time.Second, 4*time.Second)
		all := f.enroll(21, 1)
		f.vary(all, [2]int{16, 16}, [2]float64{1, 1})
		j := f.submit(terms(400, 200))
		f.runFor(time.Second)
		f.suspend(all[11+seed/4:], true)
		f.held(j, job.HoldOwners, 6*time.Minute)
		if f.resume(j, false); seed%2 == 0 {
			f.failOver()
		}
		f.ends(j, 10*time.Minute)
	}
}

func TestAJobsMissingKeyHasNoOtherJobWaitForADeadMachine(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.step = 100 * time.Millisecond
	f.takes(2*time.Second, 4*time.Second)
	all := f.enroll(21, 1)
	f.vary(all, [2]int{8, 8}, [2]float64{1, 1})
	f.submit(terms(400, 400))
	f.runFor(time.Second)
	f.failOver()
	f.p = policy.New(f.k.View(), f.random)
	f.tell(feed.Update{}, 0)
	for _, m := range all {
		m.queue, m.running, m.insistent = nil, nil, true
	}
	f.runFor(130 * time.Second)
	j, dead := f.submit(terms(400, 200)), all[:8]
	f.runFor(time.Second)
	for _, m := range dead {
		m.queue, m.running = nil, nil
	}
	f.runFor(time.Second)
	cutOff(dead)
	f.runFor(policy.LostAfter + time.Second)
	f.setPresence(dead, roster.Seen)
	f.runFor(time.Minute)
	if progress, _ := f.p.Progress(j.View()); progress.Recalled > 0 {
		t.Errorf("it waits for %d of their tasks: %s", progress.Recalled, f.status(j).Reason)
	}
}

// handsFull returns a job that could not lose what most of its machines hold without a higher limit.
func handsFull(t *testing.T, seed uint64) (*fleet, *kernel.Job) {
	f := newFleet(t, seed)
	f.step = 100 * time.Millisecond
	f.takes(2*time.Second, 4*time.Second)
	f.vary(f.enroll(12, 1), [2]int{16, 16}, [2]float64{1, 1})
	asked := terms(100, 40)
	asked.Combine = false
	j := f.submit(asked)
	f.watchLimit(j, 20)
	f.runFor(time.Second)
	return f, j
}

func TestAMachineThatIsBusyElsewhereTakesUpItsTasksAfterASuspension(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		f, j := handsFull(t, seed)
		f.suspend(f.machines[:8], true)
		f.runFor(20 * time.Second)
		f.suspend(f.machines[:8], false)
		for _, m := range f.machines {
			m.owesElsewhere = true
		}
		f.ends(j, time.Minute)
	}
}

func TestAMachineThatIsBusyElsewhereTakesUpItsTasksOnceTheirKeyIsBack(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		f, j := handsFull(t, seed)
		f.failOver()
		f.p = policy.New(f.k.View(), f.random)
		f.tell(feed.Update{}, 0)
		for _, m := range f.machines[:5] {
			m.queue, m.running, m.owesElsewhere = nil, nil, true
		}
		f.runFor(5 * time.Minute)
		f.p.Admit(j.Order().ID)
		for _, m := range f.machines[:5] {
			m.forgot = true
		}
		f.ends(j, time.Minute)
	}
}

func TestNoSuspensionOfMachinesRaisesALimitAndRevokedOnesAreNotWaitedFor(t *testing.T) {
	t.Parallel()
	for _, revoked := range []bool{false, true} {
		f, j := handsFull(t, 1)
		some := f.machines[:5]
		bar := func(barred bool) {
			var update feed.Update
			for _, m := range some {
				update.Machines = append(update.Machines, feed.Machine{ID: m.id, Barred: barred, Suspended: barred && !revoked})
			}
			f.change(update)
		}
		bar(true)
		cutOff(some)
		f.runFor(policy.LostAfter)
		f.setPresence(some, roster.Seen)
		f.runUntil(time.Second, func() bool { return f.now%time.Second == 0 }) // Long steps must meet the directory's news.
		if f.step = time.Second; revoked {
			f.eachStep = nil
			f.runFor(time.Minute)
			if progress, _ := f.p.Progress(j.View()); progress.Recalled > 0 {
				t.Errorf("the job waits for %d tasks of revoked machines", progress.Recalled)
			}
			continue
		}
		f.runFor(5 * time.Minute)
		f.failOver()
		var whole feed.Update
		for _, m := range some {
			whole.SuspendedMachines = append(whole.SuspendedMachines, m.id)
		}
		f.tell(whole, 0)
		f.runFor(90 * time.Minute)
		bar(false)
		away(f, some, false)
		f.setPresence(some, roster.Reachable)
		f.ends(j, 5*time.Minute)
	}
}

func TestANewLeaderRaisesNoLimitForOwnersWhoseLargeMachinesAreAway(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.step = 100 * time.Millisecond
	f.enroll(22, 2)
	var large []*machine
	for _, both := range f.owners[1:9] {
		large = append(large, both[0])
		lend(both[1:], 512)
	}
	j := f.submit(withMemory(terms(400, 200), 1024))
	f.watchLimit(j, 100)
	f.runFor(3 * time.Second)
	f.offers = func(*machine) bool { return false }
	f.runFor(10 * time.Second)
	cutOff(large)
	f.offers = nil
	f.failOver()
	f.runFor(5 * time.Minute)
	away(f, large, false)
	f.ends(j, 5*time.Minute)
}

// longTasks returns a job like that of handsFull, whose tasks take five minutes of the six that they may.
func longTasks(t *testing.T, seed uint64) (*fleet, *kernel.Job) {
	f := newFleet(t, seed)
	f.step = 100 * time.Millisecond
	f.takes(5*time.Minute, 5*time.Minute)
	f.vary(f.enroll(12, 1), [2]int{16, 16}, [2]float64{1, 1})
	asked := withMemory(terms(80, 32), 64)
	asked.Combine, asked.Function.Seconds = false, 360
	j := f.submit(asked)
	f.watchLimit(j, 16)
	f.runFor(10 * time.Second)
	return f, j
}

// startOver has machines lose their work, and ask for the list of it.
func startOver(machines []*machine) {
	for _, m := range machines {
		m.queue, m.running, m.awayUntil, m.restarted = nil, nil, 0, true
	}
}

func TestALongTaskThatItsMachineTakesUpAgainIsAwaited(t *testing.T) {
	t.Parallel()
	suspendFor := func(d time.Duration) func(*fleet, *kernel.Job) {
		return func(f *fleet, _ *kernel.Job) {
			f.suspend(f.machines[:5], true)
			f.runFor(d)
			f.suspend(f.machines[:5], false)
		}
	}
	for name, interrupt := range map[string]func(*fleet, *kernel.Job){
		"a brief suspension": suspendFor(3 * time.Second),
		"a long suspension":  suspendFor(20 * time.Minute),
		"suspension after suspension": func(f *fleet, j *kernel.Job) {
			for range 4 {
				suspendFor(3*time.Second)(f, j)
				f.runFor(4 * time.Minute)
			}
		},
		"an outage": func(f *fleet, _ *kernel.Job) {
			cutOff(f.machines)
			f.runFor(policy.LostAfter)
			f.setPresence(f.machines, roster.Seen)
			f.runFor(20 * time.Minute)
			startOver(f.machines)
			f.setPresence(f.machines, roster.Reachable)
		},
		"a missing key": func(f *fleet, j *kernel.Job) {
			f.failOver()
			f.p = policy.New(f.k.View(), f.random)
			f.tell(feed.Update{}, 0)
			for _, m := range f.machines {
				m.queue, m.running = nil, nil
			}
			f.runFor(20 * time.Minute)
			f.p.Admit(j.Order().ID)
			for _, m := range f.machines {
				m.forgot = true
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(3) {
				f, j := longTasks(t, seed)
				interrupt(f, j)
				f.runFor(30 * time.Second)
				f.finish(j, 15*time.Minute)
			}
		})
	}
}

func TestAMachineCannotKeepATaskByComingAndGoing(t *testing.T) {
	t.Parallel()
	f, j := longTasks(t, 1)
	f.eachStep = nil
	for some := f.machines[:4]; !j.Ended(); f.runFor(time.Second) {
		if f.now > 40*time.Minute {
			t.Fatalf("the job has not ended: %+v", f.status(j))
		}
		cutOff(some)
		f.runFor(policy.LostAfter + 2*time.Second)
		startOver(some)
	}
}

func TestAnOwnersSmallMachineDoesNotStandInForItsSuspendedOne(t *testing.T) {
	t.Parallel()
	for _, suspended := range []int{1, 3} {
		f := newFleet(t, 1)
		f.step = 100 * time.Millisecond
		f.takes(10*time.Second, 10*time.Second)
		var large []*machine
		var update feed.Update
		for range suspended {
			both := f.enroll(1, 2)
			both[0].cores, both[1].insistent, large = 16, true, append(large, both[0])
			lend(both[1:], 400)
			update.Machines = append(update.Machines, feed.Machine{ID: both[0].id, Barred: true, Suspended: true})
		}
		f.enroll(12-suspended, 1)
		asked := withMemory(terms(21, 8), 512)
		asked.Combine = false
		j := f.submit(asked)
		f.watchLimit(j, 4)
		f.runFor(8 * time.Second)
		f.change(update)
		cutOff(large)
		if suspended == 1 { // The others have the bare room.
			f.ends(j, 5*time.Minute)
			continue
		}
		f.held(j, job.HoldOwners, 5*time.Minute)
		f.step = time.Second
		f.runFor(90 * time.Minute)
	}
}

func TestTheRoomOfOwnersWhoseMachinesAreSuspendedIsNotSpent(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		f := newFleet(t, seed)
		f.step = 100 * time.Millisecond
		f.takes(2*time.Second, 4*time.Second)
		all := f.enroll(21, 1)
		f.vary(all, [2]int{16, 16}, [2]float64{1, 1})
		j := f.submit(terms(200, 100))
		f.watchLimit(j, 50)
		f.runFor(time.Second)
		bar := func(barred bool) {
			var update feed.Update
			for _, m := range all[:10] {
				update.Machines = append(update.Machines, feed.Machine{ID: m.id, Barred: barred, Suspended: barred})
			}
			f.change(update)
			away(f, all[:10], barred)
		}
		bar(true)
		f.runFor(100 * time.Second) // The directory still has their owners for reachable.
		if job.ReadNote(j.Note()).Lean {
			t.Errorf("with seed %d the job gave up the room that it keeps back", seed)
		}
		bar(false)
		f.ends(j, 5*time.Minute)
	}
}

// bidAsDrained has machines say that they have no work for some seconds after they get it, as their old bids do.
func bidAsDrained(f *fleet, machines []*machine) {
	aside := map[*machine][]task{}
	for range 5 * time.Second / f.step {
		for _, m := range machines {
			aside[m], m.queue, m.insistent = append(aside[m], m.queue...), nil, true
		}
		f.tick()
	}
	for _, m := range machines {
		m.queue, m.insistent = append(m.queue, aside[m]...), false
	}
}

func TestABidFromBeforeATaskWasTakenUpDoesNotDisownIt(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		f, j := longTasks(t, seed)
		some := f.machines[:5]
		f.suspend(some, true)
		f.runFor(5 * time.Second)
		f.failOver()
		f.runFor(20 * time.Second)
		f.suspend(some, false)
		bidAsDrained(f, some)
		if f.finish(j, 15*time.Minute); f.readsPerGroup(j) > 2.05 {
			t.Errorf("with seed %d, tasks that were taken up were copied", seed)
		}
	}
}
