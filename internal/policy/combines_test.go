package policy_test

import (
	"testing"
	"time"

	"capline/internal/kernel"
	"capline/internal/proto/ident"
)

// A leader is lost between cutting up a combine that a machine holds and forming its parts.
func TestEveryGroupIsCombinedThoughALeaderIsLostAfterASplit(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		f := newFleet(t, seed)
		f.takes(100*time.Millisecond, 2*time.Second)
		f.enroll(200, 1)
		j := f.submit(terms(3000, 300))
		var held []ident.Task
		f.granted = func(_ *machine, g *kernel.Grant) {
			if g.Held().Task.IsCombine() {
				held = append(held, g.Held().Task)
			}
		}
		for range 5 {
			held = nil
			f.runUntil(time.Minute, func() bool { return len(held) > 0 })
			var splits kernel.Commands
			for _, task := range held {
				splits = splits.Split(j.Order().ID, task)
			}
			f.k.Apply(kernel.NewEntry(nil).Decided(splits), false)
			f.failOver()
			f.runFor(2 * time.Second)
		}
		f.finish(j, 5*time.Minute)
	}
}
