package peers

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"testing"
	"time"

	"capline/internal/must"
	"capline/internal/pki"
	"capline/internal/rollcall"
	"capline/internal/wire"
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

// answering calls asked before it answers each check.
func answering(asked func()) func(*tls.Conn) {
	return func(conn *tls.Conn) {
		defer func() { _ = conn.Close() }()
		for in := wire.NewReader(conn, wire.LinkBuffer, maxFrame); ; {
			batch, err := in.Next()
			if err != nil {
				return
			}
			for _, body := range batch.All() {
				var check wire.Borrow
				_ = check.Decode(body) // the answer would tell
				asked()
				_, _ = conn.Write((&wire.Loan{ID: check.ID}).Append(nil))
			}
		}
	}
}

func startLateLoan(p *peer) (arrived func()) {
	arrived = p.lateLoans.Watch(0)
	for p.lateLoans.Count() == 0 {
		time.Sleep(time.Millisecond)
	}
	return arrived
}

func TestAPlacerThatOnlyShakesHandsKeepsNothing(t *testing.T) {
	if runRounds(t, 1, func(conn *tls.Conn) { _, _ = io.Copy(io.Discard, conn) }, func(*peer) {}) != 0 {
		t.Error("it was given stripes")
	}
}

func TestAKeeperThatAnswersChecksAheadOfALateLoanIsPassedOver(t *testing.T) {
	if runRounds(t, 2, answering(func() {}), func(p *peer) { startLateLoan(p) }) != 0 {
		t.Error("it still has its stripes")
	}
}

// A placer that wakes from a pause finds its loans late, and their answers waiting to be read.
func TestAKeeperIsNotBlamedForALoanThatItAnsweredBeforeTheCheck(t *testing.T) {
	unread := make(chan func(), 1)
	if runRounds(t, 2, answering(func() {
		if len(unread) > 0 {
			(<-unread)()
		}
	}), func(p *peer) { unread <- startLateLoan(p) }) != 1 {
		t.Error("it lost its stripes")
	}
}
