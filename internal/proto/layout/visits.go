package layout

import (
	"fmt"
	"net/netip"
	"slices"
)

// A Visit is a call to one of the addresses that volunteers and customers have for the placers.
type Visit struct {
	Addr string `json:"addr"`
	// Placer names the one that answered, as Reach does, unless there is an Error.
	Placer string `json:"placer,omitempty"`
	Error  string `json:"error,omitempty"`
}

// Unvisited names the linked placers that nobody is known to have reached lately.
func (h Health) Unvisited() (placers []string) {
	for _, node := range h.Nodes {
		placers = append(placers, node.Unvisited...)
	}
	slices.Sort(placers)
	return slices.DeleteFunc(slices.Compact(placers), func(placer string) bool {
		return slices.ContainsFunc(h.Visits, func(v Visit) bool { return v.Placer == placer })
	})
}

// visitProblems needs both a silent address and a placer that nobody reaches. An address alone may be a retired placer's,
// or lie behind a gateway that only outsiders can pass. A placer alone may be one of many behind one name.
func (h Health) visitProblems() (problems []string) {
	for _, visit := range h.Visits {
		if visit.Error != "" && len(h.Unvisited()) > 0 && !h.SignedOff(visit.Addr) {
			problems = append(problems, fmt.Sprintf("no placer answers at %s (%s), and one that is running has lately had no customer or machine: "+
				"make it answer at its address, or, if only outsiders can reach that, run `capline login` outside", visit.Addr, visit.Error))
		}
	}
	return problems
}

// SignedOff reports whether a ledger knows that the placer at an address has stopped on purpose.
func (h Health) SignedOff(addr string) bool {
	placer, _ := netip.ParseAddrPort(addr) // A name may stand for others too.
	return slices.ContainsFunc(h.Nodes, func(n NodeHealth) bool { return slices.Contains(n.SignedOff, placer) })
}
