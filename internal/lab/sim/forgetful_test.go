package sim

import (
	"testing"
	"time"

	"capline/internal/base/must"
	"capline/internal/ledger/muster"
	"capline/internal/proto/exchange"
	"capline/internal/worker/agent"
)

func TestAMachineThatMayHaveForgottenIsNoWitness(t *testing.T) {
	t.Parallel()
	for name, forget := range map[string]func(*world, agent.Identity) agent.Identity{
		"unsaved": func(_ *world, had agent.Identity) agent.Identity {
			had.Unsure = true
			return had
		},
		"replaced": func(w *world, had agent.Identity) agent.Identity {
			return must.Get(agent.EnrollVia(w.ctx, w.visitor("enroller").dial, must.Get(agent.NewIdentity(had.Invitation))))
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, 3, func(w *world) {
				w.open()
				fleet := w.addKeepers("owner", 3)
				before, j := w.imageBeforeAJob(fleet)
				saved := []agent.Identity{*fleet[0].identity.Load(), *fleet[1].identity.Load()}
				fleet.order((*agent.Agent).Resume)
				w.awaitEnd(j)
				forgetful, keys := fleet[:2].kill(), fleet.keys()
				fleet[2:].kill()
				inTurn(killAll(w.placers), w.putBack(before))()
				for i, had := range saved {
					fleet[i].identity.Store(new(forget(w, had)))
				}
				forgetful()
				if time.Sleep(3 * muster.Patience); fleet.keys() > keys {
					w.failf("the job was dealt again")
				}
				w.finish(w.customer) // They still work on what is new.
				w.demand(w.operator.Vouch(w.ctx), "vouching")
				if time.Sleep(exchange.BeatEvery + 5*time.Second); fleet[0].identity.Load().Unsure {
					w.failf("the machine never becomes a witness again")
				}
			})
		})
	}
}

func TestMachinesThatHadNoReplyProveALostDecision(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		fleet := w.addKeepers("owner", 3)
		time.Sleep(time.Minute)
		before := w.takeImage()
		must.Get(w.operator.Merge(w.ctx, "owner0", "owner1"))
		time.Sleep(exchange.BeatEvery + 5*time.Second)
		restart := fleet.kill()
		inTurn(w.putBack(before), restart)()
		w.expectStopped(fleet, 0)
	})
}

// dropWatermarks leaves the machines only their stamps, as release c84e5ac0's have.
func (fleet keepers) dropWatermarks() (restart func()) {
	restart = fleet.kill()
	for _, k := range fleet {
		identity := *k.identity.Load()
		identity.Watermark = exchange.Watermark{}
		k.identity.Store(&identity)
	}
	return restart
}
