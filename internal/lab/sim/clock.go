package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"capline/client"
	"capline/internal/proto/api"
	"capline/internal/proto/layout"
)

const day = 24 * time.Hour

func (h *host) wall() time.Time { return time.Now().Add(time.Duration(h.clockOff.Load())) }

// A run has one ledger whose clock may be wrong.
func (w *world) dreamer() *program { return w.ledgers[w.plan.dreamer] }

// setClock also begins an upload, which the ledger may date wrongly.
func (w *world) setClock(off time.Duration) fault {
	return func(p *program) func() {
		p.clockOff.Add(int64(off))
		w.dawdling.Go(w.dawdle)
		return func() { p.clockOff.Add(-int64(off)) }
	}
}

// dawdle begins an upload that goes no further, and that must be kept for a week.
func (w *world) dawdle() {
	secret := api.NewSecret()
	w.demand(w.prepare(secret), "beginning an upload")
	w.dawdlers.Store(secret, true)
}

// prepare calls again if a rotation has given the customer a new token meanwhile.
func (w *world) prepare(secret api.Secret) error {
	for {
		customer := w.customer
		if _, err := api.Prepare.Call(w.ctx, customer.Caller(), api.PrepareRequest{Secret: secret}); client.CodeOf(err) != client.Unauthorized || customer == w.customer {
			return err
		}
	}
}

func (w *world) judgeDawdlers() {
	w.dawdling.Wait()
	for secret := range w.dawdlers.Range {
		if err := w.prepare(secret.(api.Secret)); client.CodeOf(err) == client.Conflict {
			w.failf("clock: an upload was removed within minutes: %v", err)
		} else {
			w.demand(err, "carrying on an upload")
		}
	}
}

// awaitClockNamed returns once the ledger whose clock is wrong leads nothing, and the status names it alone.
func (w *world) awaitClockNamed() {
	id := layout.NodeID(w.plan.dreamer + 1)
	w.awaitHealth(func(health layout.Health) bool {
		problems := health.Problems()
		return len(problems) == 1 && strings.HasPrefix(problems[0], fmt.Sprintf("ledger %d has a wrong clock", id)) &&
			!slices.ContainsFunc(health.Layout.Groups, func(g layout.Group) bool { return health.Leader(g.ID) == id })
	})
	w.count("wrong clocks named", 1)
}
