package sim

import (
	"strings"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/ledger/muster"
)

// doubtAmongNewcomers starts the servers again while the fleet is away, and lets a larger one join.
func (w *world) doubtAmongNewcomers(fleet keepers, start func()) (newcomers keepers, back func()) {
	back = fleet.kill()
	start()
	newcomers = w.addKeepers("newcomer", 6)
	time.Sleep(muster.Patience + 15*time.Second)
	return newcomers, back
}

func TestNewcomersCannotSettleADoubtThroughARestore(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		fleet := w.addKeepers("owner", 4)
		upload := w.finish(w.customer)
		w.awaitEnd(upload)
		w.backUp() // It knows of no doubt.
		before := w.takeImage()
		w.awaitEnd(must.Get(w.customer.Rerun(w.ctx, upload, client.RerunOptions{})).Job)
		newcomers, back := w.doubtAmongNewcomers(fleet, func() { w.putBack(before)() })
		w.awaitEnd(w.finish(w.customer))
		w.restoreFrom(0)
		keys := newcomers.keys()
		rerun := must.Get(w.customer.Rerun(w.ctx, upload, client.RerunOptions{Name: "again"})).Job
		if time.Sleep(muster.Patience + 15*time.Second); newcomers.keys() > keys {
			w.failf("the rerun was dealt on the word of owners who came after the rollback")
		}
		back()
		time.Sleep(30 * time.Second)
		if status := must.Get(w.customer.Status(w.ctx, rerun.ID())); status.State != client.Cancelled {
			w.failf("once the earlier fleet is back, the rerun is %s", status.State)
		}
	})
}

func TestNoNumberOfMachinesFreesARerunAfterARestore(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		fleet := w.addKeepers("owner", 4)
		w.awaitEnd(w.finish(w.customer))
		_, back := w.doubtAmongNewcomers(fleet, func() { killAll(w.servers())() })
		upload := w.finish(w.customer)
		w.awaitEnd(upload)
		back()
		time.Sleep(2 * time.Minute) // for a heartbeat
		fleet.kill()
		w.backUp()
		w.restoreFrom(0)
		rerun := must.Get(w.customer.Rerun(w.ctx, upload, client.RerunOptions{})).Job
		time.Sleep(2 * muster.Patience)
		if status := must.Get(w.customer.Status(w.ctx, rerun.ID())); status.Grants > 0 || !strings.Contains(status.Reason, "cluster vouch") {
			w.failf("the rerun has %d grants, and says %q", status.Grants, status.Reason)
		}
		w.expectProblem("No witness shows")
		w.vouch()
		time.Sleep(2 * muster.Patience)
		if status := must.Get(w.customer.Status(w.ctx, rerun.ID())); status.Grants == 0 {
			w.failf("the rerun was dealt nothing: %s", status.Reason)
		}
	})
}

func TestAnOpenDoubtAddsNoWaitToARestoresOwn(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		fleet := w.addKeepers("owner", 4)
		w.awaitEnd(w.finish(w.customer))
		newcomers, _ := w.doubtAmongNewcomers(fleet, func() { killAll(w.servers())() })
		upload := w.finish(w.customer)
		w.awaitEnd(upload)
		w.backUp()
		w.restoreFrom(0)
		w.vouch()
		keys := newcomers.keys()
		must.Get(w.customer.Rerun(w.ctx, upload, client.RerunOptions{}))
		time.Sleep(muster.Patience)
		if newcomers.keys() == keys {
			w.failf("the rerun waits for owners who never knew it")
		}
	})
}
