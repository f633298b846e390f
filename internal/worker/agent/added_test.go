package agent

import (
	"testing"

	"capline/internal/proto/api"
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
