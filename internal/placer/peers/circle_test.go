package peers

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/base/must"
	"capline/internal/placer/supply"
	"capline/internal/proto/ident"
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

func TestPacksAreSpreadEvenlyAndOnlyALeaversMove(t *testing.T) {
	const placers, packs = 32, 32_000
	c, all := New(Config{}), new(roster)
	for port := range uint16(placers) {
		p := &peer{seed: seedOf(netip.AddrPortFrom(netip.IPv6Loopback(), port))}
		p.link.Store(new(link))
		all.others = append(all.others, p)
	}
	c.roster.Store(all)
	kept, leaver := map[supply.Keeper]int{}, all.others[0]
	for number := range packs {
		before := c.Of(ident.Job{1}, number)
		kept[before]++
		l := leaver.link.Swap(nil)
		if after := c.Of(ident.Job{1}, number); (after != before) != (before == leaver) {
			t.Fatalf("pack %d went from %v to %v", number, before, after)
		}
		leaver.link.Store(l)
	}
	for _, p := range all.others {
		if kept[p] < 850 || kept[p] > 1150 {
			t.Errorf("a placer keeps %d packs of %d", kept[p], packs)
		}
	}
}

func TestAKeeperThatAnswersKeepsItsStripes(t *testing.T) {
	if runRounds(t, 2, answer, func(*peer) {}) != 1 {
		t.Error("it lost them")
	}
}

func TestACircleIsFormedOnceItKnowsItsKeepersOrHasWaitedLongEnough(t *testing.T) {
	credential := must.Get(pki.NewAuthority([32]byte{1}).Credential(pki.Placer))
	down := credential.Client().Via(func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed })
	for name, c := range map[string]struct {
		roll  rollcall.Roll
		err   error
		waits bool
	}{
		"alone":            {},
		"with no roll":     {err: net.ErrClosed, waits: true},
		"with a peer down": {roll: rollcall.Roll{Placers: []netip.AddrPort{netip.AddrPortFrom(netip.IPv6Loopback(), 1)}}, waits: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			roll := func(context.Context) (rollcall.Roll, error) { return c.roll, c.err }
			circle, began := New(Config{Client: down, Roll: roll, Log: slog.New(slog.DiscardHandler)}), time.Now()
			go circle.Run(t.Context())
			<-circle.Formed()
			if took := time.Since(began); c.waits && took != formWithin || !c.waits && took > 2*formEvery {
				t.Errorf("%s it took %v", name, took)
			}
		})
	}
}
