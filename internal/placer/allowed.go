package placer

import (
	"context"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/proto/rollcall"
)

const askAllowedEvery = 3 * time.Second

// followAllowed keeps a placer that has lost its ledgers' trust from borrowing from this one's cache.
func (p *placer) followAllowed() {
	for sleep.For(p.ctx, askAllowedEvery) {
		if links := p.links.lively(p.now()); len(links) > 0 {
			ctx, cancel := context.WithTimeout(links[0].ctx, askAllowedEvery)
			_ = rollcall.LearnAllowed(ctx, p.relay.client, links[0].address, &p.doorman) // Another ledger is asked next.
			cancel()
		}
	}
}
