package policy_test

import (
	"testing"
	"time"

	"capline/internal/kernel"
	"capline/internal/proto/ident"
)

// A leader is lost between cutting up a combine that a machine holds and forming its parts.
// More owners have come meanwhile, so the next leader's combines are larger, and the freed groups wait in its pool.
func TestEveryGroupIsCombinedThoughALeaderIsLostAfterASplit(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		f := newFleet(t, seed)
		f.takes(100*time.Millisecond, 2*time.Second)
		f.enroll(200, 1)
		j := f.submit(terms(3000, 300))
		var holder *machine
		var held ident.Task
		f.granted = func(m *machine, g *kernel.Grant) {
			if holder == nil && g.Held().Task.IsCombine() {
				holder, held = m, g.Held().Task
			}
		}
		f.runUntil(time.Minute, func() bool { return holder != nil })
		f.k.Apply(kernel.NewEntry(nil).Decided(kernel.Commands{}.Split(j.Order().ID, held)), false)
		f.enroll(1000, 1)
		away(f, f.machines, true)
		holder.awayUntil = f.now + time.Second
		f.failOver()
		f.runFor(5 * time.Second)
		away(f, f.machines, false)
		f.finish(j, 5*time.Minute)
	}
}
