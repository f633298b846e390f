package sim

import (
	"context"
	"os"
	"strings"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/ledger/setup"
	"capline/internal/proto/layout"
)

func TestALeaderWhoseDiskTakesNoLargeResultsGivesWayUntilItDoes(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		j := w.submitLarge(2, 1<<20)
		leader := w.health().Leader(must.Get(w.customer.Status(w.ctx, j.ID())).Shard)
		spool := setup.LedgerConfig{Data: w.ledgers[leader-1].volume.dir}.UploadsDir()
		w.demand(os.WriteFile(spool, nil, 0o600), "putting a file in the spool's place")
		w.volunteer(2)
		time.Sleep(90 * time.Second)
		status := must.Get(w.customer.Status(w.ctx, j.ID()))
		if status.State != client.Finished {
			w.failf("the job is %s: %s", status.State, status.Reason)
		}
		w.expectLeadsNothing(leader)
		w.expectProblem("cannot take large results")
		w.demand(os.Remove(spool), "mending the disk")
		if time.Sleep(time.Minute); w.health().Leader(status.Shard) != leader || len(w.health().Problems()) > 0 {
			w.failf("it does not lead again: %q", w.health().Problems())
		}
	})
}

func TestAReadOfASlowStoreThatALedgerPassesOn(t *testing.T) {
	play(t, 3, func(w *world) {
		w.otherStore = func(p *process) blob.Store { return slowReader{storeLine{p, w.bucket}} }
		w.plan.file.Cluster.Placers = 3 // A leader that lacks half of the placers gives way.
		w.open()
		w.volunteer(2)
		j := w.submitLarge(2, 1536)
		w.awaitFinished(j)
		leader, placer := w.ledgers[w.health().Leader(layout.Directory)-1].host, w.placers[0].host
		cuts := [][2]*host{{leader, placer}, {placer, leader}}
		for _, h := range w.network.hosts {
			if strings.HasPrefix(h.name, "customer") {
				cuts = append(cuts, [2]*host{h, w.placers[1].host}, [2]*host{h, w.placers[2].host})
			}
		}
		w.network.cut(cuts)
		time.Sleep(20 * time.Second)
		ctx, cancel := context.WithTimeout(w.ctx, 6*time.Minute)
		defer cancel()
		for _, err := range w.customer.Results(ctx, j, client.GroupTask(0)) {
			w.demand(err, "reading by way of a follower")
		}
	})
}
