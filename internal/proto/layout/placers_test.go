package layout

import (
	"net/netip"
	"strings"
	"testing"

	"capline/internal/base/must"
)

func TestPlacersAreComparedByTheirOwnNamesAndNotByAddressOrNumber(t *testing.T) {
	h := atRest(must.Get(New(addrs(3), 3)))
	for i := range h.Nodes {
		h.Nodes[i].Reach = []string{"a", "b"}
	}
	h.Nodes[0].Attendance = map[netip.AddrPort]bool{netip.MustParseAddrPort("10.0.0.1:443"): true, netip.MustParseAddrPort("10.0.0.2:443"): true}
	if problems := h.Problems(); len(problems) > 0 {
		t.Errorf("with NAT before two of the ledgers: %q", problems)
	}
	h.Nodes[0].Reach, h.Nodes[1].Reach, h.Nodes[2].Reach = []string{"a"}, []string{"a"}, []string{"b"}
	if problems := h.Problems(); len(problems) != 3 || !strings.Contains(problems[0], "only 1 of 2") {
		t.Errorf("with each ledger reached by one placer: %q", problems)
	}
}

func TestALedgerThatWasNotUpgradedIsNamedAndNoLinkIsBlamed(t *testing.T) {
	h := atRest(must.Get(New(addrs(3), 3)))
	h.Nodes[0].Attendance = map[netip.AddrPort]bool{netip.MustParseAddrPort("10.0.0.1:443"): true}
	if problems := h.Problems(); len(problems) > 0 {
		t.Errorf("before the upgrade: %q", problems)
	}
	for i := range 2 {
		h.Nodes[i].Protocol, h.Nodes[i].Reach = 4, []string{"a"}
	}
	if problems := h.Problems(); len(problems) != 1 || !strings.Contains(problems[0], "ledger 3 runs an earlier release") {
		t.Errorf("with two of three upgraded: %q", problems)
	}
}
