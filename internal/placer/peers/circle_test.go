package peers

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"testing"

	"capline/internal/base/must"
	"capline/internal/placer/supply"
	"capline/internal/proto/pki"
	"capline/internal/proto/rollcall"
	"capline/internal/proto/wire"
)

// runRounds runs a circle whose one other placer does as serve says. before is called as each round starts,
// with that placer once it is known.
func runRounds(t *testing.T, rounds int, serve func(*tls.Conn), before func(*peer)) (others int) {
	t.Parallel()
	credential := must.Get(pki.NewAuthority([32]byte{1}).Credential(pki.Placer))
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	server := pki.Server{Credential: credential, Protocols: map[string]pki.Protocol{wire.PeerProtocol: {Serve: serve}}}
	go func() { _ = server.Serve(t.Context(), listener) }()

	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	address := netip.MustParseAddrPort(listener.Addr().String())
	var c *Circle
	c = New(Config{Client: credential.Client(), Log: slog.New(slog.DiscardHandler), Roll: func(context.Context) (rollcall.Roll, error) {
		if rounds--; rounds < 0 {
			others = c.Others()
			stop()
		} else if p := c.known[address]; p != nil {
			before(p)
		}
		return rollcall.Roll{Placers: []netip.AddrPort{address}}, nil
	}})
	c.Run(ctx)
	return others
}

func answer(conn *tls.Conn) { Serve(context.Background(), conn, nil) }

func TestAPlacerThatOnlyShakesHandsKeepsNothing(t *testing.T) {
	if runRounds(t, 1, func(conn *tls.Conn) { _, _ = io.Copy(io.Discard, conn) }, func(*peer) {}) != 0 {
		t.Error("it was given packs")
	}
}

func TestAKeeperThatIsShunnedKeepsNothingThoughItAnswers(t *testing.T) {
	if runRounds(t, 2, answer, func(p *peer) { p.Shun("a test") }) != 0 {
		t.Error("it still has its packs")
	}
}

func TestAKeeperThatAnswersKeepsItsStripes(t *testing.T) {
	if runRounds(t, 2, answer, func(*peer) {}) != 1 {
		t.Error("it lost them")
	}
}

func TestABorrowerCanStopWaitingForAKeeperThatNeverLends(t *testing.T) {
	near, far := net.Pipe()
	p, asked := newPeer(netip.AddrPort{}, nil), make(chan error)
	p.link.Store(newLink(near))
	defer p.hangUp()
	ctx, stop := context.WithCancel(t.Context())
	go func() {
		_, err := p.Lend(ctx, nil, supply.Job{}, []uint32{1})
		asked <- err
	}()
	must.Get(wire.NewReader(far, wire.LinkBuffer, maxFrame).Next())
	if stop(); !errors.Is(<-asked, context.Canceled) {
		t.Error("the loan did not end with its context")
	}
}
