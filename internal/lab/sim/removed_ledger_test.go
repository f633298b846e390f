package sim

import (
	"slices"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/proto/layout"
)

func TestLedgersThatHaveForgottenARemovalDoNotWaitForTheOneThatLeft(t *testing.T) {
	t.Parallel()
	t.Run("empty disks", func(t *testing.T) {
		forgetRemoval(t, func(w *world, p *program, _ *volume) func() { return w.wipe(p) })
	})
	t.Run("old disks", func(t *testing.T) { forgetRemoval(t, (*world).swapVolume) })
}

func forgetRemoval(t *testing.T, lose func(w *world, p *program, old *volume) (restart func())) {
	play(t, 4, func(w *world) {
		w.open()
		before := w.takeImage()
		leaver := w.ledgers[2]
		must.Get(w.insistOnLayout(func(l layout.Layout) (layout.Layout, error) { return l.Remove(leaver.config.Node) }))
		w.ledgers, before.disks = slices.Delete(slices.Clone(w.ledgers), 2, 3), slices.Delete(before.disks, 2, 3)
		w.awaitHealth(func(h layout.Health) bool { return len(h.Layout.Nodes) == len(w.ledgers) })
		kill(leaver)
		w.account(client.Owner, "late")
		time.Sleep(5 * time.Second)
		var restarts []func()
		for i, p := range w.ledgers {
			restarts = append(restarts, lose(w, p, before.disks[i]))
		}
		inTurn(restarts...)()
		w.within(3*time.Minute, "every group has a leader", func() bool {
			time.Sleep(time.Second)
			h := w.health()
			return !slices.ContainsFunc(h.Layout.Groups, func(g layout.Group) bool { return !h.HasQuorum(g.ID) })
		})
		w.expectOwner("late")
	})
}
