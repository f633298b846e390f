package placer

import (
	"context"
	"net/netip"
	"sync"
	"time"

	"capline/internal/proto/rollcall"
)

// attend lets a ledger know this placer by name for as long as their link lasts, so that the operator is told if it dies.
func (r *relay) attend(l *link) {
	if own, err := netip.ParseAddrPort(r.placer.config.Listener.Addr().String()); err == nil {
		rollcall.Attend(l.ctx, r.client, l.address, r.name, r.placer.config.Zone, r.placer.config.Kin, own.Port(), r.placer.isVisited, r.placer.supply.LastUpload, r.placer.config.StoreProblem, r.placer.hearDate)
	}
}

const signOffWithin = time.Second

// signOff tells these ledgers that the placer has been stopped on purpose.
func (r *relay) signOff(links []*link) {
	own, err := netip.ParseAddrPort(r.placer.config.Listener.Addr().String())
	if err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), signOffWithin)
	defer cancel()
	var calls sync.WaitGroup
	for _, l := range links {
		calls.Go(func() { rollcall.SignOff(ctx, r.client, l.address, r.name, own.Port()) })
	}
	calls.Wait()
}
