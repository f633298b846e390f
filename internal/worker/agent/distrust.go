package agent

import (
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
)

// Distrust gives back every task of the chosen functions, finished or not, since hardware that worked on them has proved
// faulty. Their saved work goes with them. A letter that has left cannot be called back, but no later one has its results.
func (a *Agent) Distrust(chosen func(spec.Spec) bool) {
	a.loop.Change(func() {
		for _, l := range a.lanes {
			for _, t := range l.tasks {
				if !chosen(t.Function) {
					continue
				}
				a.runner.DistrustSaved(&t.work)
				t.doubted = true
				if t.stage != reported {
					a.disown(t)
				}
			}
		}
		a.runner.DropLeftovers(func(ident.Shard, ident.Job) bool { return true }) // Their functions are not known.
	})
}

// disown takes a doubted task's result out of the uplink's count, before it replaces that.
func (a *Agent) disown(t *task) {
	t.doubted = false
	a.move(t, withheld)
	a.giveBack(t, exchange.Disowned, a.loop.Now())
}
