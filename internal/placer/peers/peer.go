package peers

import (
	"context"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"capline/internal/placer/supply"
	"capline/internal/proto/pki"
	"capline/internal/proto/wire"
)

const (
	// loansAtOnce keeps a link's answers within what its sender will queue.
	loansAtOnce = 60
	shunFor     = time.Hour
)

// A peer is another placer. It keeps packs while it has an open link.
type peer struct {
	address netip.AddrPort
	seed    uint64
	config  *Config

	link         atomic.Pointer[link]
	loans        chan struct{}
	shunnedUntil atomic.Pointer[time.Time]
	// The Circle's Run owns this.
	namedAt time.Time
}

func newPeer(address netip.AddrPort, config *Config) *peer {
	return &peer{address: address, seed: seedOf(address), config: config, loans: make(chan struct{}, loansAtOnce)}
}

// openLink returns nil if there is none.
func (p *peer) openLink() *link {
	if l := p.link.Load(); l != nil && l.isOpen() {
		return l
	}
	return nil
}

// hangUp also ends the wait of all who borrow from the peer.
func (p *peer) hangUp() {
	if l := p.link.Swap(nil); l != nil {
		l.out.Close()
	}
}

// check leaves the peer with an open link if it may keep packs and answers, and otherwise with none.
func (p *peer) check(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, checkPatience)
	defer cancel()
	if p.shunned() {
		p.hangUp()
		return
	}
	l := p.openLink()
	if l == nil {
		conn, err := p.config.Client.Dial(ctx, p.address.String(), pki.Placer, wire.PeerProtocol)
		if err != nil {
			return
		}
		l = newLink(conn)
	}
	// A new link must answer too, or a placer that only shakes hands would be given its packs again and again.
	if _, err := l.borrow(ctx, nil, wire.Borrow{}); err != nil {
		l.out.Close()
		p.hangUp()
	} else {
		p.link.Store(l)
	}
}

func (p *peer) shunned() bool {
	until := p.shunnedUntil.Load()
	return until != nil && time.Now().Before(*until)
}

// Shun implements supply.Keeper.
func (p *peer) Shun(reason string) {
	p.shunnedUntil.Store(new(time.Now().Add(shunFor)))
	p.hangUp()
	p.config.Log.Error("another placer misbehaves, and is not asked for input for an hour: repair it, or shut it out", "placer", p.address, "reason", reason)
}

// Lend implements supply.Keeper.
func (p *peer) Lend(ctx context.Context, dst []byte, job supply.Job, groups []uint32) ([]byte, error) {
	select {
	case p.loans <- struct{}{}:
		defer func() { <-p.loans }()
	case <-ctx.Done():
		return dst, ctx.Err()
	}
	l := p.openLink()
	if l == nil {
		return dst, net.ErrClosed
	}
	return l.borrow(ctx, dst, wire.Borrow{Job: job.ID, Manifest: job.Manifest, Groups: groups})
}
