package sim

import (
	"testing"
	"time"

	"capline/internal/base/must"
	"capline/internal/proto/layout"
)

func TestMachinesGatherAtOnePlacerWhenNoneReachesEveryLedger(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		const owners = 8
		w.volunteer(owners)
		w.network.cut([][2]*host{
			{w.placers[0].host, w.ledgers[1].host}, {w.placers[0].host, w.ledgers[2].host}, {w.placers[1].host, w.ledgers[0].host},
		})
		time.Sleep(2 * time.Minute)
		w.expectLeadsNothing(layout.NodeID(1))
		for range 6 { // for longer than machines stay away from their first choice
			if fleet := must.Get(w.operator.Fleet(w.ctx)); fleet.MachinesOnline != owners {
				w.failf("%d of %d machines are online", fleet.MachinesOnline, owners)
			}
			w.finish(w.customer)
			time.Sleep(20 * time.Second)
		}
	})
}
