package sim

import (
	"fmt"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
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
