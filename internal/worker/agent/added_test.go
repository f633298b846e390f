package agent

import (
	"crypto/tls"
	"log/slog"
	"net"
	"slices"
	"testing"

	"capline/internal/proto/api"
	"capline/internal/proto/exchange"
)

func TestAnAddedPlacerBecomesHomeToItsShareAndNoOtherMachineMoves(t *testing.T) {
	const machines = 6000
	homes := map[string]int{}
	for range machines {
		a := &Agent{token: api.Token{Addrs: []string{"a:1", "b:1"}}}
		a.orderPlacers()
		before := a.placers[0]
		a.identity.Placers = "c:1 a:1"
		a.orderPlacers()
		if homes[a.placers[0]]++; len(a.placers) != 3 || a.placers[0] != before && a.placers[0] != "c:1" {
			t.Fatalf("a machine at home at %s now has %v", before, a.placers)
		}
		a.identity.Placers = ""
		if a.orderPlacers(); len(a.placers) != 2 || a.placers[0] != before {
			t.Fatalf("a machine at home at %s goes back to %v", before, a.placers)
		}
	}
	// The bound is eight standard deviations.
	for addr, n := range homes {
		if n < machines/3-300 || n > machines/3+300 {
			t.Errorf("%s is home to %d of %d", addr, n, machines)
		}
	}
}

func TestAPlacerThatIsWithdrawnInUseIsTheLastResortUntilAnotherAnswers(t *testing.T) {
	a := &Agent{token: api.Token{Addrs: []string{"a:1"}}, identity: Identity{Placers: "c:1"}, log: slog.New(slog.DiscardHandler)}
	a.orderPlacers()
	idle, _ := net.Pipe()
	beatAt := func(address string, reply exchange.BeatReply) {
		a.link = &link{conn: tls.Client(idle, nil), address: address, rank: slices.Index(a.placers, address)}
		a.learnPlacers(&reply, 0)
	}
	beatAt("c:1", exchange.BeatReply{Relisted: true})
	restarted := &Agent{token: a.token, identity: a.identity}
	if restarted.orderPlacers(); a.link.failure == nil || !slices.Equal(restarted.placers, []string{"a:1", "c:1"}) {
		t.Errorf("the link ends with %v, and after a restart the order is %v", a.link.failure, restarted.placers)
	}
	if beatAt("c:1", exchange.BeatReply{}); a.link.failure != nil {
		t.Errorf("it does not stay at its last resort: %v", a.link.failure)
	}
	if beatAt("a:1", exchange.BeatReply{}); len(a.placers) != 1 || a.link.failure != nil {
		t.Errorf("once its token's placer has answered, the order is %v", a.placers)
	}
}

func TestAMachineThatMissedAPlacersMoveLearnsOfItInOneHeartbeat(t *testing.T) {
	idle, _ := net.Pipe()
	a := &Agent{token: api.Token{Addrs: []string{"a:1"}}, identity: Identity{Placers: "old:1"}, log: slog.New(slog.DiscardHandler)}
	a.orderPlacers()
	a.link = &link{conn: tls.Client(idle, nil), address: "a:1", online: true}
	a.learnPlacers(&exchange.BeatReply{Relisted: true, Placers: "new:1"}, 0)
	if !slices.Equal(slices.Sorted(slices.Values(a.placers)), []string{"a:1", "new:1"}) {
		t.Errorf("the machine would try %v", a.placers)
	}
}
