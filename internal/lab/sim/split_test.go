package sim

import (
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/proto/ident"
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

func TestEveryShardsJobsFinishThoughMachinesReachOnlyOneZone(t *testing.T) {
	play(t, 6, func(w *world) {
		w.open()
		jobs := map[ident.Shard]ident.Job{}
		for shards := len(w.health().Layout.Groups) - 1; len(jobs) < shards; {
			j, err := w.submit(w.ctx, w.customer)
			w.demand(err, "submitting")
			jobs[must.Get(w.customer.Status(w.ctx, j.ID())).Shard] = j.ID()
		}
		var links [][2]*host
		for i, ledger := range w.ledgers {
			if links = append(links, [2]*host{w.placers[1].host, ledger.host}); i >= 3 {
				links = append(links, [2]*host{w.placers[0].host, ledger.host})
			}
		}
		mend := w.network.cut(links)
		time.Sleep(20 * time.Second)
		w.volunteer(8)
		time.Sleep(30 * time.Second)
		for shard, id := range jobs {
			if status := must.Get(w.customer.Status(w.ctx, id)); status.State != client.Finished {
				w.failf("the job at shard %d is %s: %s", shard, status.State, status.Reason)
			}
		}
		w.expectProblem("ledger 4 is reached by only 0 of 1 placers")

		mend()
		time.Sleep(15 * time.Second)
		for _, node := range w.health().Nodes {
			if node.Placers != len(w.placers) {
				w.failf("ledger %d has %d links, though all are mended", node.ID, node.Placers)
			}
		}
		for range jobs {
			w.finish(w.customer)
		}
	})
}
