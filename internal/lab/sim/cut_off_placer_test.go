package sim

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"capline/internal/proto/layout"
	"capline/internal/proto/pki"
	"capline/internal/proto/rollcall"
)

// healthFrom adds calls to the placers' addresses, as `cluster status` does.
func (w *world) healthFrom(outside *process) layout.Health {
	health := w.health()
	caller := w.ledgers[0].config.Vault().Authority().Root().Client().Via(outside.dial).HTTP(pki.Placer)
	defer caller.CloseIdleConnections()
	for _, p := range w.placers {
		ctx, cancel := context.WithTimeout(w.ctx, 5*time.Second)
		name, err := rollcall.AskName(ctx, caller, p.addr.String())
		cancel()
		visit := layout.Visit{Addr: p.addr.String(), Placer: name}
		if err != nil {
			visit.Error = err.Error()
		}
		health.Visits = append(health.Visits, visit)
	}
	return health
}

// shutOutPublic leaves the placers only their links to the servers. It closes no connection, as a firewall does not.
func (w *world) shutOutPublic() (undo func()) {
	var ways [][2]*host
	w.network.mu.Lock()
	for _, h := range w.network.hosts {
		if slices.ContainsFunc(slices.Concat(w.ledgers, w.placers), func(p *program) bool { return p.host == h }) {
			continue
		}
		for _, p := range w.placers {
			ways = append(ways, [2]*host{h, p.host}, [2]*host{p.host, h})
		}
	}
	w.network.mu.Unlock()
	return w.network.cut(ways)
}

func TestAPlacerThatIsCutOffAfterAVisitIsNamed(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		w.volunteer(2)
		w.finish(w.customer)
		time.Sleep(rollcall.MissedWithin) // A placer tells of its visitors with its next call, and the job may end sooner.
		if len(w.health().Unvisited()) == len(w.placers) {
			w.failf("no placer counts as visited after a job")
		}
		outside := w.visitor("operator")
		mend := w.shutOutPublic()
		time.Sleep(5*time.Minute + 30*time.Second) // A silent machine is dropped after three minutes, and its visit lapses after two more.
		health := w.healthFrom(outside)
		if unvisited := health.Unvisited(); len(unvisited) != len(w.placers) {
			w.failf("of the placers that are cut off, only %q count as unvisited", unvisited)
		}
		for _, p := range w.placers {
			if problems := strings.Join(health.Problems(), "\n"); !strings.Contains(problems, "no placer answers at "+p.addr.String()) {
				w.failf("the status does not name %s: %q", p.addr, problems)
			}
		}
		mend()
		if problems := w.healthFrom(outside).Problems(); len(problems) > 0 {
			w.failf("with the placers in reach again: %q", problems)
		}
	})
}
