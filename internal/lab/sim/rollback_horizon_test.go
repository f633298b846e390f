package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/lab/knownbugs"
	"capline/internal/ledger/muster"
	"capline/internal/proto/layout"
	"capline/internal/worker/agent"
)

// occupyShards gives each shard a job that is held, so that the next goes to a new one.
func (w *world) occupyShards() {
	for _, shard := range w.ledgers[0].config.Layout.ReadyShards() {
		groups := make([][]client.Document, 100)
		for i := range groups {
			groups[i] = []client.Document{{ID: fmt.Sprint(shard, "-", i), Bytes: fmt.Append(nil, shard, "-", i)}}
		}
		input := client.InputOf(groups)
		j := must.Get(client.NewJob(w.newFolder(), input, client.JobOptions{Cap: client.Percent(2), NoCombine: true}))
		must.Get(w.customer.Submit(w.ctx, j, input, nil))
	}
}

func TestARollbackToBeforeTheOnlyShardThatDealtWasAddedIsProved(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		fleet := w.addKeepers("owner", 4)
		upload := w.finish(w.customer)
		w.occupyShards()
		w.awaitEnd(upload)
		// Moves make leaders repeat what is open, which would leave proof by chance.
		time.Sleep(time.Minute)
		before := w.takeImage()
		added := w.join(layout.Layout.Add)
		added.start()
		w.awaitWhole()
		rerun := must.Get(w.customer.Rerun(w.ctx, upload, client.RerunOptions{})).Job
		w.awaitEnd(rerun)
		if shard := must.Get(w.customer.Status(w.ctx, rerun.ID())).Shard; slices.Contains(before.configs[0].Layout.ReadyShards(), shard) {
			w.failf("the rerun went to the old shard %d", shard)
		}
		keys := fleet.keys()
		kill(added)
		w.ledgers = w.ledgers[:3]
		inTurn(killAll(w.placers), w.putBack(before))()
		w.expectStopped(fleet, keys)
	})
}

func TestKnownARollbackToJustBeforeARestoreIsUnseen(t *testing.T) {
	const unseen = "were run again with no charge"
	failure := perform(t, hangAfter, 3, func(w *world) {
		w.open()
		fleet := w.addKeepers("owner", 4)
		upload := w.finish(w.customer)
		w.awaitEnd(upload)
		fleet.order((*agent.Agent).Pause)
		w.backUp()
		before := w.takeImage()
		w.restoreFrom(0)
		fleet.order((*agent.Agent).Resume)
		w.awaitEnd(must.Get(w.customer.Rerun(w.ctx, upload, client.RerunOptions{})).Job)
		inTurn(fleet.kill(), killAll(w.placers), w.putBack(before))()
		time.Sleep(muster.Patience)
		if again, err := w.customer.Rerun(w.ctx, upload, client.RerunOptions{}); err == nil {
			w.awaitEnd(again.Job)
			w.failf("the documents %s for the run that was lost", unseen)
		}
	})
	if failure != "" && !strings.Contains(failure, unseen) {
		t.Fatal(failure)
	}
	knownbugs.Expect(t, "rollback-to-just-before-a-restore", failure != "", "a rerun follows one that only the restored cluster knew of")
}
