package policy

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"capline/internal/kernel"
	"capline/internal/proto/ident"
)

func TestTheWatchLeavesAnEntryTimeHoweverManyAttemptsAreOut(t *testing.T) {
	t.Parallel()
	const machines, each = 10_000, 64
	p := New(new(kernel.Kernel).View(), rand.New(rand.NewPCG(1, 1)))
	f, held := &p.fleet, slices.Repeat([]holding{{job: &liveJob{over: true}}}, each)
	for id := range ident.Machine(machines) {
		f.meet(id, ident.Enrollment(id+1)).held = held
		f.noteHolder(id)
	}
	for range 2 * calmRounds {
		f.now += time.Second
		p.watch.lookAround(nil)
		looked := slices.DeleteFunc(slices.Clone(f.machines), func(m machine) bool { return m.lookedAt != f.now })
		if attempts := len(looked) * each; attempts > mostEffort+each {
			t.Fatalf("one entry looked at %d attempts", attempts)
		}
	}
	if slices.ContainsFunc(f.machines, func(m machine) bool { return m.lookedAt == 0 }) {
		t.Error("it never came to some machines")
	}
}
