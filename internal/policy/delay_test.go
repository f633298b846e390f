package policy_test

import (
	"testing"
	"time"

	"capline/internal/kernel"
	"capline/internal/proto/job"
)

func TestTasksOfMachinesThatSayTheyHaveNoWorkAreCopiedThoughOthersInputIsLate(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.enroll(150, 1)
	f.misbehave(f.enroll(20, 1), 1, hoard)
	late, j := f.enroll(1, 1)[0], f.submit(terms(500, 100))
	late.insistent = true
	for range 6 { // Only those who ask in those two steps hear of the delay.
		f.inputDelay = 2 * time.Second
		f.runFor(2 * f.step)
		f.inputDelay = 0
		f.runFor(10 * time.Second)
	}
	f.finish(j, time.Second)
}

// Each of an owner's machines takes a task over as soon as it is asked to, and then says that it has no work.
func TestAnOwnerCannotKeepATaskByPassingItAmongItsMachines(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.step = 50 * time.Millisecond
	f.enroll(150, 1)
	hoarders := haste(f.enroll(1, 200))
	f.misbehave(hoarders, 1, hoard)
	for _, m := range hoarders {
		m.cores, m.insistent = 32, true
	}
	f.finish(f.submit(terms(500, 100)), 15*time.Second)
}

// With no reads to spare the task cannot be copied, so a second machine's leaving must not cost the wait for a lost attempt.
func TestATaskThatCannotBeCopiedGoesOnToAThirdMachineOfItsOwner(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.enroll(4, 3)
	dropped := 0
	f.granted = func(m *machine, g *kernel.Grant) {
		if m.enrollment == 1 && dropped < 2 && (dropped == 0 || g.From() == kernel.Again) {
			dropped++
			f.drop(m, time.Hour)
		}
	}
	if f.finish(f.submit(terms(20, 20)), 15*time.Second); dropped != 2 {
		t.Errorf("%d machines left", dropped)
	}
}

func TestOnePlacersWordOfDelayKeepsNoJobWaitingForOwnersWhoKeepTheirTasks(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.step = 500 * time.Millisecond
	late := f.enroll(14, 1)[0]
	late.insistent, late.inputDelay = true, 2*time.Second
	f.misbehave(f.enroll(8, 1), 1, hoard)
	j := f.submit(terms(400, 200))
	f.held(j, job.HoldOwners, 15*time.Minute)
	f.ends(j, 90*time.Minute)
}
