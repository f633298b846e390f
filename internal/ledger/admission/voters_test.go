package admission

import (
	"testing"
	"testing/synctest"

	"capline/internal/base/must"
	"capline/internal/proto/layout"
	"capline/internal/proto/pki"
)

func TestALedgerThatIsOnlyPlannedIsInNoMajority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c cluster
		c.restart(1, 2)
		goal := must.Get(layout.New([]string{"a:1", "b:1", "c:1"}, 3))
		goal.Nodes = append(goal.Nodes, layout.Node{ID: 4, Addr: "a:1"}) // as silent as the first
		goal.Groups[layout.Directory].Members = []layout.NodeID{1, 4, 3}
		for i := range c {
			c[i].config.Layout = func() layout.Layout { return goal }
		}
		c[1].apply(1, "good")
		if err := c[1].Publish(t.Context()); err != nil {
			t.Error(err)
		}
		if _, err := c[2].PassFor(t.Context(), "good"); err != nil {
			t.Error(err)
		}
	})
}

func TestAnEmptiedLedgerAdmitsNoPlacerUntilItHasAskedTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c cluster
		c[1].disk, c[2].disk = pki.AllowList{Version: 1}, pki.AllowList{Version: 2}
		for _, up := range [][]int{{0}, {0, 1}, {0, 1, 2}} {
			c.restart(up...)
			if _ = c[0].catchUp(t.Context()); c[0].IsShut() != (len(up) < 3) {
				t.Errorf("with %v up, shut is %v", up, c[0].IsShut())
			}
		}
	})
}
