package presence

import (
	"net/netip"
	"strings"
	"testing"

	"capline/internal/ledger/directory"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

func TestALoadBalancersAddressesAreNoHint(t *testing.T) {
	for addresses, want := range map[string]struct {
		kind  string
		names int
	}{
		strings.Repeat("10.0.0.1 10.0.1.1 10.0.2.1 ", 4) + "192.0.2.1": {api.HiddenAddresses, 0},
		strings.Repeat("192.0.2.1 ", 12):                               {api.SharedAddress, 12},
		"10.0.0.1 10.0.0.1 10.0.0.1 10.0.0.2 10.0.0.3":                 {api.SharedAddress, 3},
	} {
		machines, sightings := []directory.Machine{}, make([]sighting, 1)
		for i, address := range strings.Fields(addresses) {
			machines = append(machines, directory.Machine{Enrollment: ident.Enrollment(i + 1), Key: ident.Hash{byte(i)}})
			sightings = append(sightings, sighting{heard: 1, from: netip.MustParseAddr(address).As16()})
		}
		if found := findSigns(machines, sightings, nil, 1); len(found) != 1 || found[0].kind != want.kind || len(found[0].enrollments) != want.names {
			t.Errorf("%s gave %+v", addresses, found)
		}
	}
}
