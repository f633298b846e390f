package sim

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/ledger/muster"
	"capline/internal/proto/api"
	"capline/internal/worker/agent"
)

func TestAJobsStatusTellsOfAMusterFromItsStart(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		fleet := w.addKeepers("owner", 8)
		_, j := w.imageBeforeAJob(fleet)
		fleet[2:].kill()
		killAll(w.servers())()
		for range 5 {
			time.Sleep(5 * time.Second)
			if status := must.Get(w.customer.Status(w.ctx, j.ID())); !strings.Contains(status.Reason, "half of the owners") {
				w.failf("the status says %q", status.Reason)
			}
		}
	})
}

func TestOwnersWhoHaveAnsweredCountAfterTheyAndTheLeadersHaveGone(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		fleet := w.addKeepers("owner", 12)
		fleet.order((*agent.Agent).Pause)
		input := client.InputOf(someGroups(40))
		j := must.Get(client.NewJob(w.newFolder(), input, client.JobOptions{Cap: client.Percent(25), NoCombine: true}))
		must.Get(w.customer.Submit(w.ctx, j, input, nil))
		shifts := []func(){fleet[:2].kill(), fleet[2:4].kill(), fleet[4:6].kill()}
		fleet[6:].kill()
		killAll(w.servers())()
		for i, start := range shifts {
			start()
			time.Sleep(20 * time.Second)
			if i < 2 {
				fleet[2*i : 2*i+2].kill()
				time.Sleep(muster.Patience) // The first shift has gone before the muster's minute is over.
				w.expectProblem(fmt.Sprint("only ", 2*i+2, " of the owners"))
			}
			for _, p := range w.ledgers {
				stop(p)()
				time.Sleep(10 * time.Second)
			}
		}
		if w.hasProblem("of the owners") {
			w.failf("six owners of twelve have answered, and the status says %q", w.health().Problems())
		}
	})
}

func someGroups(count int) (groups [][]client.Document) {
	for i := range count {
		groups = append(groups, []client.Document{{ID: fmt.Sprint(i), Bytes: fmt.Append(nil, api.NewSecret().Hash())}})
	}
	return groups
}

func TestTheStatusDropsAFailedUploadOnceTheStoreHasRoomAgain(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		failUpload := func(prefixes ...string) {
			var mends []func()
			for _, prefix := range prefixes {
				mends = append(mends, w.refuse(refusal{prefix: prefix}))
			}
			ctx, cancel := context.WithTimeout(w.ctx, 10*time.Second)
			defer cancel()
			_, _ = w.submit(ctx, w.customer)
			time.Sleep(5 * time.Second)
			w.expectProblem("the last upload")
			inTurn(mends...)()
			time.Sleep(20 * time.Second)
		}
		if failUpload("jobs/", "archives/trial-"); w.hasProblem("the last upload") {
			w.failf("the status still says %q", w.health().Problems())
		}
		failUpload("jobs/") // Only placers write there, so nothing shows that they can again.
		w.expectProblem("the last upload")
	})
}

func TestAResentUploadHoldsNoOtherOfItsCustomer(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		fleet := w.addKeepers("owner", 6)
		fleet.order((*agent.Agent).Pause)
		input := client.InputOf(someGroups(4))
		send := func() *client.Job {
			j := must.Get(client.NewJob(w.newFolder(), input, client.JobOptions{Cap: client.Percent(100), NoCombine: true}))
			must.Get(w.customer.Submit(w.ctx, j, input, nil))
			return j
		}
		earlier := send()
		fleet.kill()
		killAll(w.servers())()
		newcomers := w.addKeepers("newcomer", 6)
		time.Sleep(muster.Patience + 15*time.Second)
		must.Get(w.customer.Cancel(w.ctx, earlier.ID()))
		for range 2 { // The second time, the first upload has been released already.
			again := send()
			keys := newcomers.keys()
			if time.Sleep(20 * time.Second); newcomers.keys() != keys {
				w.failf("documents that a lost history may have read were dealt")
			}
			w.awaitEnd(w.finish(w.customer))
			must.Get(w.customer.Cancel(w.ctx, again.ID()))
		}
	})
}
