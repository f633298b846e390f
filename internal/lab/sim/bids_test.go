package sim

import (
	"fmt"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/proto/api"
	"capline/internal/proto/spec"
	"capline/internal/worker/agent"
)

// startMachine enrolls one for an owner, and returns its host.
func (w *world) startMachine(token string, memory int64) *host {
	line := w.visitor("machine")
	identity := must.Get(agent.EnrollVia(w.ctx, line.dial, must.Get(agent.NewIdentity(token))))
	machine := must.Get(agent.New(identity, agent.Config{Cores: 1, Memory: memory, Loader: &w.loader, Dial: line.dial}))
	go func() { _ = machine.Run(w.ctx) }()
	return line.host
}

func TestAMachineThatWasUnpluggedHalfAMinuteAgoIsDealtNothing(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		w.volunteer(6)
		var cuts [][2]*host
		for i := range 6 {
			token, _ := w.account(client.Owner, fmt.Sprint("unplugged-", i))
			machine := w.startMachine(token.Encode(), 0)
			for _, p := range w.placers {
				cuts = append(cuts, [2]*host{machine, p.host}, [2]*host{p.host, machine})
			}
		}
		time.Sleep(time.Minute)
		w.network.cut(cuts)
		time.Sleep(30 * time.Second)
		j := w.finish(w.customer)
		if status := must.Get(w.customer.Status(w.ctx, j.ID())); status.Reads != 2*4 {
			w.failf("four groups took %d reads", status.Reads)
		}
	})
}

func TestAPlanLeavesOutOwnersWhoseMachinesLendTooLittle(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		for i, lent := range [][]int64{{2048}, {512, 2048}, {1030}, {1024}, {512, 512}} {
			token, _ := w.account(client.Owner, fmt.Sprint("owner-", i))
			for _, mib := range lent {
				w.startMachine(token.Encode(), mib<<20)
			}
		}
		token, _ := w.account(client.Owner, "never-started")
		must.Get(agent.EnrollVia(w.ctx, w.visitor("machine").dial, must.Get(agent.NewIdentity(token.Encode()))))
		time.Sleep(2 * time.Second)
		terms := must.Get(client.JobOptions{Cap: client.Percent(100)}.Terms(10))
		terms.Function = spec.Spec{Module: spec.Hash{1}, Format: spec.Current, ResultBytes: 8, SummaryBytes: 8}.WithDefaults()
		for _, c := range []struct {
			memoryMiB              uint32
			inputBytes             uint64
			owners, small, untried int
		}{
			{256, 0, 6, 0, 0},
			{1024, 0, 4, 2, 1},
			{1024, 100 << 20, 3, 3, 1},
			{1024, 50 << 20, 4, 2, 2}, // 1030 MiB is enough if the groups compress.
		} {
			terms.Function.MemoryMiB = c.memoryMiB
			plan, err := api.Plan.Call(w.ctx, w.customer.Caller(), api.PlanRequest{Terms: terms, InputBytes: c.inputBytes})
			if err != nil || plan.Owners != c.owners || plan.OwnersTooSmall != c.small || plan.OwnersUntried != c.untried || plan.OwnersMissing != max(0, 4-c.owners) {
				w.failf("for %+v the plan is %+v: %v", c, plan, err)
			}
		}
		token, _ = w.account(client.Owner, "one-machine-unknown")
		w.startMachine(token.Encode(), 512<<20)
		must.Get(agent.EnrollVia(w.ctx, w.visitor("machine").dial, must.Get(agent.NewIdentity(token.Encode()))))
		time.Sleep(2 * time.Second)
		if plan, err := api.Plan.Call(w.ctx, w.customer.Caller(), api.PlanRequest{Terms: terms}); err != nil || plan.OwnersTooSmall != 2 || plan.OwnersUntried != 2 {
			w.failf("with an owner whose other machine may be large the plan is %+v: %v", plan, err)
		}
	})
}
