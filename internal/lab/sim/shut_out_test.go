package sim

import (
	"testing"
	"time"

	"capline/client"
	"capline/internal/worker/agent"
)

func TestASuspendedMachineSaysSoAfterARestore(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		fleet := w.addKeepers("owner", 1)
		expect := func(when string, want agent.State) {
			if time.Sleep(3 * time.Minute); fleet[0].agent.Load().Stats().State != want {
				w.failf("%s, the machine is %s", when, fleet[0].agent.Load().Stats().State)
			}
		}
		w.endToken(client.Owner, "owner0", client.Suspended)
		w.backUp()
		w.restoreFrom(0)
		expect("after the restore", agent.Suspended)
		fleet.kill()()
		expect("after its restart", agent.Suspended)
		w.demand(w.operator.SetStanding(w.ctx, client.StandingRequest{Role: client.Owner, Names: []string{"owner0"}, Standing: client.Active}), "reinstating")
		expect("once reinstated", agent.Idle)
	})
}
