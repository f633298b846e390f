package policy_test

import (
	"testing"
	"time"

	"capline/internal/kernel"
	"capline/internal/lab/long"
	"capline/internal/proto/exchange"
	"capline/internal/proto/job"
)

// A small fleet has a combine for each group. Those go first on a machine, so the groups of one that kept getting them would wait, and be copied to queues as long.
func TestQueuesOfCombinesMakeFewCopies(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const seeds, groups = 40, 300
	dealt := 0
	for seed := range uint64(seeds) {
		f := newFleet(t, seed)
		f.takes(50*ms, 1500*ms)
		f.batches = true
		f.vary(f.enroll(24, 1), [2]int{1, 3}, usual)
		for _, m := range f.machines {
			m.tells = func(t task) exchange.Progress {
				return exchange.Progress{WorkedMillis: exchange.Millis(t.work + f.now - t.ends), LeftMillis: exchange.Millis(t.ends - f.now)}
			}
		}
		f.granted = func(_ *machine, g *kernel.Grant) {
			if !g.Held().Task.IsCombine() {
				dealt++
			}
		}
		asked := terms(groups, groups)
		asked.Checks = 2
		f.finish(f.submit(asked), 5*time.Minute)
	}
	copies := float64(dealt)/seeds - 3*groups
	if t.Logf("a job had %.1f copies", copies); copies > 13 {
		t.Error("that is more than one for 70 cards")
	}
}

// With these seeds a machine's last tasks are late, behind combines, when the group is parked.
func TestTasksThatAreOnlyLateBesideAParkedOneHoldNoJobForOwners(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{4, 7, 10, 53} {
		f := newFleet(t, seed)
		f.misbehave(f.enroll(5, 1), 1, onGroups(func(group uint32) bool { return group == 0 }, failWith(exchange.TimeLimit)))
		f.held(f.submit(terms(1000, 1000)), job.HoldParked, 20*time.Minute)
	}
}
