package agent

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"testing"

	"capline/internal/lab/knownbugs"
	"capline/internal/proto/api"
	"capline/internal/proto/exchange"
	"capline/internal/proto/layout"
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

// afterRestore has a machine follow a restored directory, which knows only the lists that are part of its own.
func afterRestore(t *testing.T, had exchange.Placers, added, unproved []string) *Agent {
	idle, _ := net.Pipe()
	a := &Agent{token: api.Token{Addrs: []string{"a:1"}}, identity: Identity{Placers: had}, log: slog.New(slog.DiscardHandler)}
	a.orderPlacers()
	a.link = &link{conn: tls.Client(idle, nil), address: "a:1", online: true}
	want := exchange.PlacersOf(layout.PlacersFor(had.Addrs(), added, unproved))
	for beats := 0; a.link.beatAt == 0 && beats < 3; beats++ {
		named, answer := a.namedPlacers(), exchange.PlacersOf(added)
		if named == exchange.PlacersOf(layout.PlacersFor(named.Addrs(), added, added)) {
			answer = exchange.PlacersOf(layout.PlacersFor(named.Addrs(), added, unproved))
		}
		var reply exchange.BeatReply
		if answer != named {
			reply = exchange.BeatReply{Relisted: true, Placers: answer}
		}
		a.link.beatAt = never
		if a.learnPlacers(&reply, 0); a.identity.Placers != had && a.identity.Placers != want {
			t.Errorf("a machine that had %q has %q after %d heartbeats", had, a.identity.Placers, beats+1)
		}
	}
	return a
}

func TestAMachineWithAStrangeListLearnsOnlyTheProvedPlacers(t *testing.T) {
	added, unproved := []string{"real:1", "spare:1", "own:1"}, []string{"real:1", "spare:1"}
	for _, had := range []exchange.Placers{"gone:1", "gone:1 own:1", "spare:1 gone:1", "own:1 spare:1", "real:1 spare:1 own:1 gone:1", "spare:1", ""} {
		a, want := afterRestore(t, had, added, unproved), exchange.PlacersOf(layout.PlacersFor(had.Addrs(), added, unproved))
		if a.identity.Placers != want || a.link.beatAt == 0 || a.namedPlacers() != want {
			t.Errorf("a machine that had %q has %q and names %q, and should have %q", had, a.identity.Placers, a.namedPlacers(), want)
		}
	}
}

func TestKnownAMachineThatMissedAPlacersMoveHasNoneUntilItIsProved(t *testing.T) {
	moved := []string{"new:1"}
	a := afterRestore(t, "old:1", moved, moved)
	knownbugs.Expect(t, "worker-with-a-moved-placer-gets-none", !slices.Contains(a.placers, moved[0]), fmt.Sprintf("the machine would try %v", a.placers))
}
