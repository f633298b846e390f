package policy_test

import (
	"fmt"
	"testing"
	"time"

	"capline/internal/kernel/roster"
	"capline/internal/lab/knownbugs"
	"capline/internal/proto/job"
)

// With a new leader every minute the same job ends within five.
func TestKnownFrequentElectionsStallATightJob(t *testing.T) {
	t.Parallel()
	f, j := handsFull(t, 1)
	f.eachStep = nil
	cutOff(f.machines[:4])
	for f.now < 15*time.Minute && !f.runUntil(40*time.Second, j.Ended) {
		f.failOver()
	}
	stalled, evidence := !j.Ended(), fmt.Sprint("at ", f.now, " it has ", j.Counts().Accepted, " groups of 100")
	f.ends(j, 2*time.Minute) // once the elections stop
	knownbugs.Expect(t, "frequent-elections-stall-a-tight-job", stalled, evidence)
}

// The machines that are left could finish each of these jobs under its cap.
func TestKnownOwnersOfDeadMachinesKeepATightJobsLastRoom(t *testing.T) {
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
			held, reason := !f.runUntil(10*time.Minute, j.Ended), ""
			if held {
				reason = f.held(j, job.HoldOwners, time.Minute).Reason
				f.resume(j, false)
				f.finish(j, time.Minute)
			}
			knownbugs.Expect(t, "dead-machines-keep-the-last-room", held, reason)
		})
	}
}
