package policy_test

import (
	"testing"
	"time"

	"capline/internal/kernel"
	"capline/internal/kernel/roster"
	"capline/internal/proto/job"
)

func (f *fleet) endsUnderElections(j *kernel.Job, every time.Duration) {
	f.t.Helper()
	for !f.runUntil(every, j.Ended) {
		if f.now > 15*time.Minute {
			f.t.Fatalf("with a new leader every %v: %+v", every, f.status(j))
		}
		f.failOver()
	}
}

// outlastsElections has some machines die with their hands full, and then ten elections. The directory's word on their owners comes late.
func outlastsElections(t *testing.T, theirOwners roster.Presence, every time.Duration) (*fleet, *kernel.Job) {
	f, j := handsFull(t, 1)
	f.eachStep = nil
	dead := f.machines[:4]
	cutOff(dead)
	for round := 0; round < 10 && !f.runUntil(every, j.Ended); round++ {
		if round == 1 {
			f.setPresence(dead, theirOwners)
		}
		f.failOver()
	}
	return f, j
}

func TestElectionsDoNotPutOffTheLossOfADeadMachinesAttempts(t *testing.T) {
	t.Parallel()
	for theirOwners, tenures := range map[roster.Presence][]time.Duration{roster.Seen: {time.Minute, 100 * time.Second}, roster.Reachable: {time.Minute, 100 * time.Second}} {
		for _, every := range tenures {
			if f, j := outlastsElections(t, theirOwners, every); !j.Ended() {
				t.Errorf("with a new leader every %v: %+v", every, f.status(j))
			}
		}
	}
}

// The owners of the dead machines stay reachable, so a limit that rose for part of the loss would leave the only room with them.
func TestALimitRisesOnceForMachinesThatDieTogether(t *testing.T) {
	t.Parallel()
	for _, every := range []time.Duration{80 * time.Second, 100 * time.Second, time.Hour} {
		for seed := range uint64(4) {
			f, j := handsFull(t, seed)
			f.watchLimit(j, 26)
			f.misbehave(f.machines[:4], 1, hoard)
			for _, m := range f.machines[:4] {
				m.insistent = true // so it is heard to the last
			}
			for i := range 4 {
				if cutOff(f.machines[i : i+1]); every == time.Hour {
					f.runFor(2 * time.Second)
				}
			}
			f.endsUnderElections(j, every)
		}
	}
}

func TestElectionsDoNotPutOffTheLossOfTasksThatAreKept(t *testing.T) {
	t.Parallel()
	f, j := tightJob(t)
	f.vary(f.machines, [2]int{16, 16}, [2]float64{1, 1})
	alwaysSay(f.machines[:4], time.Hour)
	f.endsUnderElections(j, 100*time.Second)
}

func TestElectionsLoseNoAttemptThatWaits(t *testing.T) {
	t.Parallel()
	f, j := tightJob(t)
	f.inputDelay, f.coy = 10*time.Minute, true
	for range 14 {
		f.runFor(40 * time.Second)
		f.failOver()
	}
	f.inputDelay = 0
	f.endsClean(j, 15*time.Minute)
}

// Leads move as jobs end, which is when the others are near their end too.
func TestANewLeaderCopiesNoAttemptBeforeItsMachineCouldTellOfIt(t *testing.T) {
	t.Parallel()
	const groups = 20_000
	f := newFleet(t, 1)
	f.step, f.batches = 100*ms, true
	f.takes(time.Second, 15*time.Second)
	f.vary(f.enroll(2000, 1), [2]int{2, 8}, usual)
	j := f.submit(terms(groups, 400))
	f.runUntil(time.Hour, func() bool { return j.Counts().Accepted >= groups-20 })
	f.failOver()
	before := job.ReadNote(j.Note()).Copies
	if f.runFor(2 * time.Second); job.ReadNote(j.Note()).Copies != before {
		t.Errorf("the reads of copies went from %v to %v", before, job.ReadNote(j.Note()).Copies)
	}
	f.finish(j, time.Minute)
}
