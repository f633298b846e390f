package sim

import (
	"context"
	"testing"
	"time"

	"capline/internal/base/must"
	"capline/internal/ledger/replica/replicasim"
	"capline/internal/ledger/setup"
	"capline/internal/proto/layout"
)

// moveNumber gives a dead ledger's number to a new host, as `cluster replace` does where that leaves no quorum.
func (w *world) moveNumber(p *program) *program {
	successor := &program{world: w, host: w.network.addHost(p.name+"-moved", w.plan.serverDelay)}
	health := w.health()
	node, err := health.PlanMove(p.config.Node, successor.addr.String())
	w.demand(err, "planning a move")
	folder := w.newFolder()
	w.demand(setup.WriteJoiner(folder, w.ledgers[0].config, health.Layout, node), "writing a new host's folder")
	successor.config = must.Get(setup.LoadLedger(folder))
	successor.volume = &volume{replicasim.NewDisk(w.plan.seed), w.newFolder()}
	successor.boot = func(running *process) func(context.Context) error {
		return w.bootLedger(running, successor.volume, successor.config)
	}
	return successor
}

func TestAClusterWithAMovedNumberGoesOnAfterEveryDiskIsWiped(t *testing.T) {
	playWitnessed(t, func(w *world) {
		fleet := w.addKeepers("owner", 6)
		kill(w.ledgers[1])
		time.Sleep(10 * time.Second) // The first ledger is then in every quorum.
		revive := kill(w.ledgers[2])
		time.Sleep(10 * time.Second)
		w.ledgers[1] = w.moveNumber(w.ledgers[1])
		w.ledgers[1].start()
		w.awaitHealth(func(health layout.Health) bool { moved, _ := health.Layout.Node(2); return moved.Generation > 0 })
		revive()
		w.awaitWhole()
		if took := w.timeToWork(fleet, w.wipeAll); took > 30*time.Second {
			w.failf("jobs took %v", took)
		}
		w.awaitWhole()
	})
}
