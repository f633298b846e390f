package control

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"capline/internal/base/must"
	"capline/internal/lab/knownbugs"
	"capline/internal/ledger/directory"
	"capline/internal/proto/exchange"
	"capline/internal/proto/layout"
)

func restoredWith(added ...string) *directory.State {
	state := newWatch().state
	l := must.Get(layout.New([]string{"ledger:1", "ledger:2", "ledger:3"}, 3))
	l.AddedPlacers = added
	state.Restart(l, nil)
	return state
}

// togglePlacer removes an address that is added, and adds any other.
func togglePlacer(t *testing.T, state *directory.State, addr string) {
	t.Helper()
	next, err := state.Layout().RemovePlacer(addr)
	if err != nil {
		next = must.Get(state.Layout().AddPlacer(addr))
	}
	if outcome := state.Do(directory.Command{Layout: &next}); !slices.Equal(state.Layout().AddedPlacers, next.AddedPlacers) {
		t.Fatalf("the change of %s gives %+v", addr, outcome)
	}
}

// checkRelisting has machines beat to a leader that has just been elected, and returns what they have then.
func checkRelisting(t *testing.T, state *directory.State, machines []exchange.Placers) (after []exchange.Placers) {
	t.Helper()
	p, added, unproved := newPresence(time.Now()), state.Layout().AddedPlacers, state.UnprovedPlacers()
	p.follow(state)
	for _, had := range machines {
		has := had
		if reply := p.beat(1, 1, exchange.Beat{Placers: had.Digest()}, netip.Addr{}, time.Now()); reply.Relisted {
			has = reply.Placers
		}
		var want []string
		for _, addr := range added {
			if !slices.Contains(unproved, addr) || slices.Contains(had.Addrs(), addr) {
				want = append(want, addr)
			}
		}
		if has != exchange.PlacersOf(want) {
			t.Fatalf("of %q, with %q unproved, a machine that had %q has %q, and should have %q", added, unproved, had, has, want)
		}
		after = append(after, has)
	}
	return after
}

// Every course of four changes is tried, with machines that miss any of them.
func TestAMachineHasEachProvedPlacerAndTheUnprovedThatItHad(t *testing.T) {
	const steps, choices = 4, 6
	addrs := []string{"a:1", "b:1", "c:1", "d:1"}
	for course := range choices * choices * choices * choices {
		state := restoredWith(addrs[:3]...)
		machines := []exchange.Placers{"", "a:1", "b:1", "c:1", "a:1 b:1", "a:1 c:1", "b:1 c:1", "a:1 b:1 c:1"}
		for range steps {
			if choice := course % choices; choice < len(addrs) {
				togglePlacer(t, state, addrs[choice])
			} else {
				state.Do(directory.Command{Proved: addrs[choice-len(addrs)]})
			}
			course /= choices
			machines = append(machines, checkRelisting(t, state, machines)...)
			slices.Sort(machines)
			machines = slices.Compact(machines)
		}
	}
}

func TestARehearsalOfManyPlacersTeachesNoneOfThem(t *testing.T) {
	var many []string
	for n := range 100 {
		many = append(many, fmt.Sprintf("real-%d:1", n))
	}
	state, machines := restoredWith(many...), []exchange.Placers{"", exchange.PlacersOf(many)}
	for _, addr := range []string{"own:1", "own:2", many[0], "own:1", "own:3", "own:1"} {
		togglePlacer(t, state, addr)
		machines = append(machines, checkRelisting(t, state, machines)...)
	}
}

func TestKnownAMachineWhoseListIsNotFoundIsGivenUnprovedPlacers(t *testing.T) {
	p, had := newPresence(time.Now()), exchange.Placers("earlier-rehearsal:1")
	p.follow(restoredWith("real:1"))
	reply := p.beat(1, 1, exchange.Beat{Placers: had.Digest()}, netip.Addr{}, time.Now())
	knownbugs.Expect(t, "second-rehearsal-hands-out-real-placers", slices.Contains(reply.Placers.Addrs(), "real:1"), fmt.Sprintf("a machine that had %q is given %q", had, reply.Placers))
}
