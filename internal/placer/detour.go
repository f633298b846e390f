package placer

import (
	"context"
	"fmt"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/proto/pki"
	"capline/internal/proto/wire"
)

// A detour is a link that goes through another ledger. Without it, machines would miss the shards of a ledger that only
// their own placer does not reach. It carries their requests and nothing else, so the status still names the missing link.

const detourEvery = 2 * time.Second

// detour keeps one to an address while that has no link of its own, until ctx ends.
func (ls *linkSet) detour(ctx context.Context, address string) {
	for missed := false; sleep.For(ctx, detourEvery); {
		was := missed // It takes two looks, since a ledger that restarts needs none.
		missed = !ls.isOpen(address)
		if others := ls.lively(ls.placer.now()); was && missed && len(others) > 0 {
			if err := ls.connectThrough(others[0], address); err != nil {
				ls.placer.log.Debug("no link to a ledger through another", "ledger", address, "through", others[0].address, "reason", err)
			}
		}
	}
}

func (ls *linkSet) isOpen(address string) bool {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	return ls.open[address] != nil
}

// connectThrough runs a detour until it fails or is not needed.
func (ls *linkSet) connectThrough(via *link, address string) error {
	p, client := ls.placer, ls.placer.config.Credential.Client()
	dialling, cancel := context.WithTimeout(via.ctx, deadAfter)
	defer cancel()
	outer, err := client.Dial(dialling, via.address, pki.Ledger, wire.DetourProtocol)
	if err != nil {
		return err
	}
	ctx, end := context.WithCancel(via.ctx)
	defer end()
	context.AfterFunc(ctx, func() { _ = outer.NetConn().Close() })
	if _, err := fmt.Fprintln(outer, p.relay.name, address); err != nil {
		return err
	}
	conn, err := client.Handshake(dialling, outer, pki.Ledger, wire.LinkProtocol)
	if err != nil {
		return err
	}
	if pki.PeerIncarnation(conn) != via.incarnation {
		return errOtherIncarnation
	}
	p.tasks.Go(func() {
		defer end()
		for sleep.For(ctx, wire.PulseEvery) && !ls.isOpen(address) {
			continue
		}
	})
	_, err = ls.run(&link{address: address, ctx: ctx, endDetour: end}, conn, func() {
		p.log.Warn("a ledger is out of this placer's reach, so another passes machines' requests on", "ledger", address, "through", via.address)
	})
	return err
}
