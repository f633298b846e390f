package placer

import (
	"net/netip"

	"capline/internal/proto/rollcall"
)

// attend lets a ledger know this placer by name for as long as their link lasts, so that the operator is told if it dies.
func (r *relay) attend(l *link) {
	if own, err := netip.ParseAddrPort(r.placer.config.Listener.Addr().String()); err == nil {
		rollcall.Attend(l.ctx, r.client, l.address, r.name, own.Port(), &r.visited, r.placer.supply.LastUpload, r.placer.hearDate)
	}
}
