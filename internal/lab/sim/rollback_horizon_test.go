package sim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/ledger/muster"
	"capline/internal/proto/ident"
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

// putBackWithSlowShard restarts the ledgers on an image, and returns when the store will answer for one shard's mark.
func (w *world) putBackWithSlowShard(before image, shard ident.Shard) time.Time {
	restart, slowUntil := w.putBack(before), time.Now().Add(30*time.Second)
	w.bucket.watch(func(_ *host, a access) {
		if strings.HasPrefix(a.key, "marks/") && strings.HasSuffix(a.key, fmt.Sprint("/", shard)) {
			time.Sleep(time.Until(slowUntil))
		}
	})
	restart()
	return slowUntil
}

// Only the shard of the lost rerun can see the rollback, and its mark is slow. Another shard's muster finds nothing.
func TestARerunOnAnIdleShardWaitsForTheShardThatLostTheRunBeforeIt(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		fleet := w.addKeepers("owner", 4)
		upload := w.finish(w.customer)
		time.Sleep(time.Minute)
		before := w.takeImage()
		lost := must.Get(w.customer.Rerun(w.ctx, upload, client.RerunOptions{})).Job
		w.awaitEnd(lost)
		shard, keys := must.Get(w.customer.Status(w.ctx, lost.ID())).Shard, fleet.keys()

		back := fleet.dropWatermarks() // which would prove the loss to the directory at once
		slowUntil := w.putBackWithSlowShard(before, shard)
		back()
		briefly, cancel := context.WithTimeout(w.ctx, 3*time.Second)
		defer cancel()
		_, _ = w.submit(briefly, w.customer) // It is bound to the slow shard, which cannot answer, so the rerun goes elsewhere.
		again := must.Get(w.customer.Rerun(w.ctx, upload, client.RerunOptions{})).Job
		if status := must.Get(w.customer.Status(w.ctx, again.ID())); status.Shard == shard {
			w.failf("both reruns went to shard %d", shard)
		}
		time.Sleep(time.Until(slowUntil))
		w.expectStopped(fleet, keys)
	})
}

func TestAJobWhoseCancellingWasLostWaitsForTheShardThatLostItsRerun(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		fleet := w.addKeepers("owner", 4)
		w.timeToWork(fleet, func() {}) // A first stamp from any shard would leave proof at the first.
		time.Sleep(time.Minute)
		before, upload := w.imageBeforeAJob(fleet)
		must.Get(w.customer.Cancel(w.ctx, upload.ID()))
		time.Sleep(time.Minute)
		other := must.Get(w.submit(w.ctx, w.customer)) // so that the rerun goes to another shard
		lost := must.Get(w.customer.Rerun(w.ctx, upload, client.RerunOptions{})).Job
		must.Get(w.customer.Cancel(w.ctx, other.ID()))
		time.Sleep(time.Minute)
		fleet.order((*agent.Agent).Resume)
		w.awaitEnd(lost)
		shard, keys := must.Get(w.customer.Status(w.ctx, lost.ID())).Shard, fleet.keys()
		time.Sleep(time.Until(w.putBackWithSlowShard(before, shard)))
		w.expectStopped(fleet, keys)
	})
}

// idleImage finishes an upload, and then takes a backup and an image that lack no stamp. The fleet is left paused.
func (w *world) idleImage(fleet keepers) (image, *client.Job) {
	upload := w.finish(w.customer)
	w.awaitEnd(upload)
	fleet.order((*agent.Agent).Pause)
	w.backUp()
	return w.takeImage(), upload
}

func TestARollbackToJustBeforeARestoreIsProvedAndTheNextRestoreServes(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		fleet := w.addKeepers("owner", 4)
		before, upload := w.idleImage(fleet)
		w.restoreFrom(0)
		w.vouch()
		fleet.order((*agent.Agent).Resume)
		w.awaitEnd(must.Get(w.customer.Rerun(w.ctx, upload, client.RerunOptions{})).Job)
		inTurn(fleet.kill(), killAll(w.placers), w.putBack(before))()
		w.expectStopped(fleet, fleet.keys())

		w.restoreFrom(0)
		if _, err := w.customer.Rerun(w.ctx, upload, client.RerunOptions{}); client.CodeOf(err) != client.Refused {
			w.failf("a rerun after the one that was lost gives %v", err)
		}
		w.expectStoppedOnce()
		w.awaitEnd(w.finish(w.customer))
		w.expectNoAlarm()
	})
}

func TestMachinesThatMissedTheFirstOfTwoRestoresProveARollbackBeforeACheatGetsAKey(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		fleet := w.addKeepers("owner", 4)
		before, upload := w.idleImage(fleet)
		back, forgetful := fleet.kill(), fleet[0].identity.Load()
		w.restoreFrom(0)
		w.restoreFrom(0)
		w.vouch()
		back()
		w.awaitEnd(must.Get(w.customer.Rerun(w.ctx, upload, client.RerunOptions{})).Job)
		first, honest, keys := inTurn(fleet[:1].kill(), killAll(w.placers), w.putBack(before)), fleet[1:].kill(), fleet.keys()
		fleet[0].identity.Store(forgetful)
		first()
		must.Get(w.customer.Rerun(w.ctx, upload, client.RerunOptions{}))
		time.Sleep(muster.Patience / 2)
		honest()
		w.expectStopped(fleet, keys)
	})
}

// The machines run on throughout, and what they hold stops only the incarnation that has ended.
func TestTheRestoredClusterServesOnceItIsPutBackInPlaceOfAnEndedOne(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		fleet := w.addKeepers("owner", 4)
		before, _ := w.idleImage(fleet)
		w.restoreFrom(0)
		fleet.order((*agent.Agent).Resume)
		w.awaitEnd(w.finish(w.customer))
		placers, latest := killAll(w.placers), w.takeImage()
		inTurn(placers, w.putBack(before))()
		w.expectStopped(fleet, fleet.keys())
		inTurn(killAll(w.placers), w.putBack(latest))()
		w.awaitWhole()
		w.awaitEnd(w.finish(w.customer))
		w.expectNoAlarm()
	})
}

// The job opened in the history that was lost, so its customer's repeat opens it afresh, on a shard that has lost nothing.
func TestAJobThatOpensAgainElsewhereWaitsForTheShardThatLostIt(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		fleet := w.addKeepers("owner", 4)
		w.finish(w.customer)
		time.Sleep(time.Minute)
		before := w.takeImage()
		input := client.InputOf([][]client.Document{{{ID: "a", Bytes: []byte("one text")}}, {{ID: "b", Bytes: []byte("another")}}})
		lost := must.Get(client.NewJob(w.newFolder(), input, client.JobOptions{Cap: client.Percent(100), NoCombine: true}))
		must.Get(w.customer.Submit(w.ctx, lost, input, nil))
		w.awaitEnd(lost)
		shard, keys := must.Get(w.customer.Status(w.ctx, lost.ID())).Shard, fleet.keys()

		back := fleet.dropWatermarks() // which would prove the loss to the directory at once
		slowUntil := w.putBackWithSlowShard(before, shard)
		back()
		briefly, cancel := context.WithTimeout(w.ctx, 3*time.Second)
		defer cancel()
		_, _ = w.submit(briefly, w.customer) // It is bound to the slow shard, so the repeat goes elsewhere.
		must.Get(w.customer.Submit(w.ctx, lost, input, nil))
		if status := must.Get(w.customer.Status(w.ctx, lost.ID())); status.Shard == shard {
			w.failf("the job went to shard %d twice", shard)
		}
		time.Sleep(time.Until(slowUntil))
		w.expectStopped(fleet, keys)
	})
}
