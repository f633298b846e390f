package sim

import (
	"strings"
	"testing"
	"time"

	"capline/internal/base/must"
	"capline/internal/lab/knownbugs"
	"capline/internal/worker/agent"
)

// The machines' folders went back with the servers', or could not be written, so the world is just as it once rightly was.
func TestARollbackThatNoWitnessSaw(t *testing.T) {
	failure := perform(t, 3, func(w *world) {
		w.open()
		fleet := w.addKeepers("owner", 2)
		before, j := w.imageBeforeAJob(fleet)
		saved := []*agent.Identity{fleet[0].identity.Load(), fleet[1].identity.Load()}
		fleet.order((*agent.Agent).Resume)
		w.awaitEnd(j)
		restart, keys := inTurn(fleet.kill(), killAll(w.placers), w.putBack(before)), fleet.keys()
		for i, identity := range saved {
			fleet[i].identity.Store(identity)
		}
		restart()
		if time.Sleep(15 * time.Second); fleet.keys() > keys {
			w.failf("the job was dealt again")
		}
	})
	knownbugs.Expect(t, "rollback-that-no-witness-saw", strings.Contains(failure, "dealt again"), "a job is dealt twice")
}

func TestACallDuringTheMusterAfterARollback(t *testing.T) {
	failure := perform(t, 3, func(w *world) {
		w.open()
		fleet := w.addKeepers("owner", 2)
		before, j := w.imageBeforeAJob(fleet)
		fleet.order((*agent.Agent).Resume)
		w.awaitEnd(j)
		fleet.kill()
		w.putBack(before)()
		if status, err := w.customer.Status(w.ctx, j.ID()); err == nil && !status.State.Ended() {
			w.failf("a finished job is shown as running")
		}
	})
	knownbugs.Expect(t, "calls-before-the-verdict", strings.Contains(failure, "shown as running"), "a finished job is shown as running")
}

func TestASubmitOnAnOldStoreBeforeAnyMachineIsBack(t *testing.T) {
	failure := perform(t, 3, func(w *world) {
		w.restoreOnCopy(false)
		if _, err := w.submit(w.ctx, w.customer); err == nil {
			w.failf("the customer was not stopped")
		}
	})
	knownbugs.Expect(t, "submit-before-any-witness", strings.Contains(failure, "was not stopped"), "the customer is not stopped")
}

func TestAShardWithNoLeaderAfterAColdStart(t *testing.T) {
	failure := perform(t, 3, func(w *world) {
		w.open()
		fleet := w.addKeepers("owner", 2)
		now, j := w.imageBeforeAJob(fleet)
		slowUntil := w.putBackWithSlowShard(now, must.Get(w.customer.Status(w.ctx, j.ID())).Shard%6+1)
		fleet.order((*agent.Agent).Resume)
		if time.Sleep(time.Until(slowUntil) - time.Second); fleet.keys() == 0 {
			w.failf("another shard's job was held")
		}
	})
	knownbugs.Expect(t, "leaderless-shard-holds-every-job", strings.Contains(failure, "job was held"), "another shard's job is held")
}

func TestAPlainRestoreOnACopyOfTheStore(t *testing.T) {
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
	knownbugs.Expect(t, "restore-on-a-copy-stops-the-original", strings.Contains(failure, "false alarm"), "the original cluster stops")
}
