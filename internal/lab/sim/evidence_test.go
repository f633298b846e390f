package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/ledger/muster"
	"capline/internal/proto/layout"
	"capline/internal/worker/agent"
)

func TestNoTimeOrNewcomerFreesAnUploadThatALostHistoryMayHaveRun(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		fleet := w.addKeepers("owner", 5)
		archived := w.finish(w.customer)
		before, j := w.imageBeforeAJob(fleet)
		forgetful := fleet[0].identity.Load()
		fleet.order((*agent.Agent).Resume)
		w.awaitEnd(j)
		first, honest, keys := inTurn(fleet[:1].kill(), killAll(w.placers), w.putBack(before)), fleet[1:].kill(), fleet.keys()
		fleet[0].identity.Store(forgetful)
		first()
		newcomers := w.addKeepers("newcomer", 8)
		killAll(w.ledgers)() // within the first minute
		must.Get(w.customer.Rerun(w.ctx, archived, client.RerunOptions{}))
		for range 2 { // At the second start the newcomers are most of the fleet.
			time.Sleep(muster.Patience + 15*time.Second)
			w.expectProblem("only 1 of the owners")
			killAll(w.servers())()
		}
		if status := must.Get(w.customer.Status(w.ctx, j.ID())); fleet.keys()+newcomers.keys() != keys || !strings.Contains(status.Reason, "cluster vouch") {
			w.failf("%d keys have left, and the job says %q", fleet.keys()+newcomers.keys()-keys, status.Reason)
		}
		w.finish(w.customer)
		honest()
		w.awaitVerdict()
	})
}

func TestTheOperatorEndsTheWaitForAFleetThatHasGone(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		fleet := w.addKeepers("owner", 5)
		_, j := w.imageBeforeAJob(fleet)
		fleet.kill()
		killAll(w.servers())()
		newcomers := w.addKeepers("newcomer", 5)
		if time.Sleep(muster.Patience + 15*time.Second); newcomers.keys() > 0 {
			w.failf("the job did not wait")
		}
		w.demand(w.operator.Vouch(w.ctx), "vouching")
		w.awaitEnd(j)
		w.awaitWhole()
	})
}

// restoreOnCopy loses a rerun with the store, unless that is kept. It returns the upload, and what starts the fleet.
func (w *world) restoreOnCopy(kept bool) (upload *client.Job, back func()) {
	w.open()
	w.backUp() // so that the machines get other numbers
	fleet := w.addKeepers("owner", 4)
	upload = w.finish(w.customer)
	w.awaitEnd(upload)
	before := w.takeImage()
	w.awaitEnd(must.Get(w.customer.Rerun(w.ctx, upload, client.RerunOptions{Checks: 2})).Job)
	if back = fleet.kill(); !kept {
		w.putBack(before)()
	}
	w.restoreFrom(0)
	return upload, back
}

func (w *world) expectRerunToWait(upload *client.Job) *client.Job {
	rerun, newcomers := must.Get(w.customer.Rerun(w.ctx, upload, client.RerunOptions{})).Job, w.addKeepers("newcomer", 3)
	time.Sleep(muster.Patience + 15*time.Second)
	if w.expectProblem("that the blob store is the latest"); newcomers.keys() > 0 {
		w.failf("the rerun did not wait")
	}
	return rerun
}

// expectStoppedOnce demands that the customer's next upload is refused, since the store has gone back.
func (w *world) expectStoppedOnce() {
	if _, err := w.submit(w.ctx, w.customer); client.CodeOf(err) != client.Refused {
		w.failf("the first submit on an old store gives %v", err)
	}
}

func TestARestoreOnAnOldStoreRunsNoEarlierUploadAgain(t *testing.T) {
	play(t, 3, func(w *world) {
		upload, back := w.restoreOnCopy(false)
		w.restoreFrom(0) // The first restore's pieces are later than any watermark.
		back()
		w.expectStoppedOnce()
		w.finish(w.customer)
		_, untold := w.account(client.Customer, "untold")
		for range 2 { // The second time, the machines' watermarks are those of a life that the store has.
			time.Sleep(30 * time.Second)
			if _, err := w.customer.Rerun(w.ctx, upload, client.RerunOptions{}); client.CodeOf(err) != client.Refused {
				w.failf("a rerun gives %v", err)
			}
			w.restoreFrom(0)
		}
		// The backup is from before the finding and the stop, which only the register has.
		must.Get(w.submit(w.ctx, w.customer))
		if _, err := w.submit(w.ctx, untold); client.CodeOf(err) != client.Refused {
			w.failf("the first submit of a customer who was never told gives %v", err)
		}
	})
}

func TestARestoreOnTheLatestStoreNeedsOnlyItsFleetAndTheOperatorsWord(t *testing.T) {
	play(t, 3, func(w *world) {
		upload, back := w.restoreOnCopy(true)
		rerun := w.expectRerunToWait(upload)
		back()
		w.vouch()
		w.awaitEnd(rerun)
	})
}

func TestALateMachineOverrulesTheOperatorsWordForAnOldStore(t *testing.T) {
	play(t, 3, func(w *world) {
		upload, back := w.restoreOnCopy(false)
		w.demand(w.operator.Vouch(w.ctx), "vouching")
		names := must.Get(w.operator.Accounts(w.ctx, client.Owner))
		readers := must.Get(w.customer.Readers(w.ctx, client.ReadersRequest{Exclude: []string{names[0].Name, names[1].Name, names[2].Name}}))
		rerun := must.Get(w.customer.Rerun(w.ctx, upload, client.RerunOptions{Readers: readers})).Job // It cannot finish.
		back()
		time.Sleep(15 * time.Second)
		if status := must.Get(w.customer.Status(w.ctx, rerun.ID())); status.State != client.Cancelled {
			w.failf("the rerun is %s", status.State)
		}
	})
}

func TestAMachineThatEnrolledWithAnOldCopyDoesNotStopTheLatest(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		token, _ := w.account(client.Owner, "stray")
		old := w.takeImage()
		fleet := w.addKeepers("owner", 3)
		w.awaitEnd(w.finish(w.customer))
		back, latest := fleet.kill(), w.takeImage()
		w.putBack(old)()
		line := w.visitor("stray")
		w.awaitWhole()
		identity := must.Get(agent.EnrollVia(w.ctx, line.dial, must.Get(agent.NewIdentity(token.Encode()))))
		inTurn(w.putBack(latest), back)()
		stray := must.Get(agent.New(identity, agent.Config{Loader: &w.loader, Dial: line.dial}))
		go func() { _ = stray.Run(w.ctx) }()
		time.Sleep(20 * time.Second)
		fleet.kill()()
		w.awaitEnd(w.finish(w.customer))
		if w.expectNoAlarm(); stray.Identity().Machine == fleet[0].identity.Load().Machine {
			w.failf("two machines have one number")
		}
	})
}

func TestVersionsAndNumbersThatAreCountedAgainAfterARollbackPassForNoLostOnes(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		fleet := w.addKeepers("owner", 3)
		upload := w.finish(w.customer)
		w.awaitEnd(upload)
		before, back := w.takeImage(), fleet.kill()
		w.putBack(before)()
		lost := must.Get(w.operator.Invite(w.ctx, client.Owner, "rival"))[0].Enrollment
		back()
		w.awaitEnd(must.Get(w.customer.Rerun(w.ctx, upload, client.RerunOptions{})).Job)
		back = fleet.kill()
		w.putBack(before)()
		for i := range 20 {
			if must.Get(w.operator.Invite(w.ctx, client.Owner, fmt.Sprint("other", i)))[0].Enrollment == lost {
				w.failf("number %d is given twice", lost)
			}
		}
		w.backUp()
		w.restoreFrom(0)
		back()
		time.Sleep(20 * time.Second)
		if _, err := w.customer.Rerun(w.ctx, upload, client.RerunOptions{}); client.CodeOf(err) != client.Refused {
			w.failf("a rerun gives %v", err)
		}
	})
}

func TestAnElectionDuringTheMusterLeavesANewUploadNew(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		w.addKeepers("owner", 5).kill()
		killAll(w.servers())()
		w.addKeepers("newcomer", 6)
		j := must.Get(w.submit(w.ctx, w.customer))
		kill(w.ledgers[w.health().Leader(layout.Directory)-1])()
		if time.Sleep(3 * muster.Patience); must.Get(w.customer.Status(w.ctx, j.ID())).State != client.Finished {
			w.failf("the job waits for the fleet that has gone")
		}
	})
}
