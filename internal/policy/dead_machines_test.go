package policy_test

import (
	"testing"
	"time"

	"capline/internal/kernel/roster"
)

func TestFrequentElectionsStallNoTightJob(t *testing.T) {
	t.Parallel()
	for _, tenure := range []time.Duration{30 * time.Second, 40 * time.Second, 52 * time.Second, 80 * time.Second} {
		f, j := handsFull(t, 1)
		f.eachStep = nil
		cutOff(f.machines[:4])
		for f.now < 15*time.Minute && !f.runUntil(tenure, j.Ended) {
			f.failOver()
		}
		if !j.Ended() {
			t.Errorf("with a new leader every %v it has %d groups of 100 at %v", tenure, j.Counts().Accepted, f.now)
		}
	}
}

// The machines that are left could finish each of these jobs under its cap.
func TestOwnersOfDeadMachinesDoNotKeepATightJobsLastRoom(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		dead  int
		apart time.Duration
	}{
		"a fourth dies later": {4, 2 * time.Minute},
		"five die together":   {5, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, j := handsFull(t, 0)
			f.eachStep = nil
			first, later := f.machines[:3], f.machines[3:c.dead]
			for _, m := range later {
				for i := range m.running {
					m.running[i].ends = time.Hour // so it dies with its hands full
				}
			}
			cutOff(first)
			f.setPresence(first, roster.Seen)
			f.runFor(c.apart)
			cutOff(later)
			f.setPresence(later, roster.Seen)
			f.ends(j, 10*time.Minute)
		})
	}
}
