package sim

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/lab/knownbugs"
	"capline/internal/ledger/backup"
	"capline/internal/ledger/restore"
	"capline/internal/worker/agent"
)

func (w *world) vouch() { w.demand(w.operator.Vouch(w.ctx), "vouching") }

func (w *world) holdsUnder(prefix string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(w.storeNow())), func(key string) bool { return strings.HasPrefix(key, prefix) })
}

func TestAJobGoesOnThoughEveryDisksDirectoryFallsShort(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		fleet := w.addKeepers("owner", 5)
		old, j := w.imageBeforeAJob(fleet)
		_, latecomer := w.account(client.Customer, "latecomer")
		now := w.takeImage()
		now.disks = old.disks
		w.putBack(now)()
		time.Sleep(15 * time.Second)
		w.vouch()
		fleet.order((*agent.Agent).Resume)
		w.awaitEnd(j)
		if state := must.Get(w.customer.Status(w.ctx, j.ID())).State; state != client.Finished {
			w.failf("the job is %s", state)
		}
		must.Get(latecomer.Jobs(w.ctx))
	})
}

// A piece that a power cut tore before any head named it was never acknowledged.
func TestATornPieceThatNoHeadNamesHoldsNoRestore(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		w.backUp()
		_, latecomer := w.account(client.Customer, "latecomer")
		restart := killAll(w.ledgers)
		folder := "logs/" + restore.Marks(nil, w.ledgers[0].config.Vault()).Name + "/0/"
		w.changeStore(func(blobs map[string][]byte) {
			for key := range maps.Clone(blobs) {
				if rest, found := strings.CutPrefix(key, folder+"snapshot-0"); found {
					blobs[folder+"snapshot-1"+rest] = []byte{}
				}
			}
		})
		if !w.holdsUnder(folder + "snapshot-1") {
			w.failf("no piece is torn")
		}
		w.install(w.backups[0])
		restart()
		w.awaitWhole()
		must.Get(latecomer.Jobs(w.ctx))
		if w.holdsUnder("register/") {
			w.failf("a register is written")
		}
	})
}

func TestNoDecisionIsAcknowledgedBeforeTheStoreHasTheLog(t *testing.T) {
	play(t, 3, func(w *world) {
		allow := w.foundWithoutLogs()
		invited := make(chan error, 1)
		go func() {
			_, err := w.operator.Invite(w.ctx, client.Owner, "xena")
			invited <- err
		}()
		time.Sleep(time.Minute)
		if len(invited) > 0 {
			w.failf("the invitation gives %v", <-invited)
		}
		allow()
		w.demand(<-invited, "inviting")
	})
}

func TestTheLogsFromBeforeARestoreAreDeletedAndStillShowAnOldStore(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		fleet := w.addKeepers("owner", 3)
		w.backUp()
		before := w.takeImage()
		w.awaitEnd(w.finish(w.customer))
		back := fleet.kill()
		w.putBack(before)()
		earlier := "logs/" + restore.Marks(nil, w.ledgers[0].config.Vault()).Name
		w.restoreFrom(0)
		time.Sleep(9 * time.Minute)
		kept := w.holdsUnder(earlier)
		time.Sleep(2 * time.Minute)
		if !kept || w.holdsUnder(earlier) {
			w.failf("they must stay for ten minutes, and then go: %t", kept)
		}
		w.restoreFrom(0)
		back()
		time.Sleep(15 * time.Second)
		w.expectStoppedOnce()
	})
}

func TestARestoreWritesNothingWhileTheStoreMayHaveLaterResults(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		w.backUp()
		killAll(w.ledgers)
		w.refuse(refusal{prefix: "logs/", reads: true})
		if err := w.tryInstalling(w.backups[0], backup.Options{}); client.CodeOf(err) != client.Unavailable {
			w.failf("the restore gives %v", err)
		}
	})
}

// Two worlds: the original cluster is gone for good, or it is only stopped. With no witness the restore sees the same bytes in both.
// In the first, the machines must stop the original if it ever returns, or an owner would have a budget in each.
func TestWithNoWitnessARestoreOnACopyOfTheStoreCannotKnowThatTheOriginalIsWanted(t *testing.T) {
	failure := perform(t, 3, func(w *world) {
		w.open()
		fleet := w.addKeepers("owner", 2)
		original, _ := w.idleImage(fleet)
		w.restoreFrom(0)
		fleet.order((*agent.Agent).Resume)
		time.Sleep(10 * time.Second)
		inTurn(killAll(w.placers), w.putBack(original))()
		time.Sleep(20 * time.Second)
		w.expectNoAlarm()
	})
	stopped := strings.Contains(failure, "false alarm")
	if !stopped {
		t.Errorf("where the original was given up, it returns and is not stopped: %s", failure)
	}
	knownbugs.Expect(t, "restore-on-a-copy-stops-the-original", stopped, "where the original was wanted, it stops too")
}

// foundWithoutLogs starts a cluster whose store takes no log yet, so that each job that is admitted waits.
func (w *world) foundWithoutLogs() (allow func()) {
	allow = w.refuse(refusal{prefix: "logs/"})
	w.found()
	time.Sleep(15 * time.Second)
	return allow
}

func TestASubmitThatComesBeforeAnyWordOnARestoresStoreIsStoppedOnce(t *testing.T) {
	play(t, 3, func(w *world) {
		w.restoreOnCopy(false)
		w.expectStoppedOnce()
		must.Get(w.submit(w.ctx, w.customer))
	})
}
