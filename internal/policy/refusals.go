package policy

import (
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

// rehearAfter is well within the time for which a placer's word stands.
const rehearAfter = exchange.StillEvery / 2

// refusals has the placers' lists that have been heard lately, by their first elements. One may name every job, and comes with every ask.
type refusals struct {
	heard map[*ident.Job]bool
	until Moment
}

func (p *Policy) hearOfRefusals(a *Ask) {
	now, lately := p.fleet.now, &p.refusals
	if now >= lately.until {
		*lately = refusals{map[*ident.Job]bool{}, now + rehearAfter}
	}
	if len(a.Unserved) == 0 || lately.heard[&a.Unserved[0]] {
		return
	}
	lately.heard[&a.Unserved[0]] = true
	for _, r := range p.runs {
		if a.cannotRead(r.liveJob) {
			r.refusedUntil, a.Running = now+silentAfter, append(a.Running, r.order.ID)
		}
	}
}
