package placer

import (
	"time"

	"capline/internal/base/sleep"
)

const seekEvery = time.Second

// seekLedgers looks for other ledgers while none that the placer knows of answers. They may all have been replaced.
func (p *placer) seekLedgers() {
	for p.config.FindLedgers != nil && sleep.For(p.ctx, seekEvery) {
		p.links.confirm()
		if !p.links.anyHeard(p.now()) {
			p.links.follow(p.config.FindLedgers(p.ctx))
		}
	}
}
