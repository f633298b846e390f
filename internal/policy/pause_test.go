package policy_test

import (
	"testing"
	"time"

	"capline/internal/kernel/roster"
	"capline/internal/policy"
)

// A paused machine asks for its list every ten minutes. Its tasks get their time afresh only once, which must be when it goes on.
func TestAPausedMachinesListDoesNotUseUpItsFreshTime(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		f, j := longTasks(t, seed)
		cutOff(f.machines)
		f.runFor(policy.LostAfter)
		f.setPresence(f.machines, roster.Seen)
		for range 7 {
			f.runFor(10 * time.Minute)
			for _, m := range f.machines {
				m.queue, m.running, m.awayUntil, m.restarted = nil, nil, 0, true
				m.halted, m.owesElsewhere = true, true
			}
			f.runFor(2 * f.step)
			cutOff(f.machines)
		}
		f.runFor(5 * time.Minute)
		for _, m := range f.machines {
			m.halted, m.owesElsewhere = false, false
		}
		startOver(f.machines)
		f.setPresence(f.machines, roster.Reachable)
		f.runFor(30 * time.Second)
		f.finish(j, 15*time.Minute)
	}
}
