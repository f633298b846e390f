package layout

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"slices"
)

// A Placer is one that some ledger has had a link from, named by the address at which that ledger sees it.
type Placer struct {
	Addr netip.AddrPort `json:"addr"`
	// Ledgers are those that it has a link to now. With none it is down.
	Ledgers []NodeID `json:"ledgers"`
	Zone    string   `json:"zone,omitempty"`
}

// Placers lists every placer that a ledger which answered knows of, in the order of their addresses.
func (h Health) Placers() []Placer {
	links, zones := map[netip.AddrPort][]NodeID{}, map[netip.AddrPort]string{}
	for _, node := range h.Nodes {
		for addr, present := range node.Attendance {
			if links[addr] == nil {
				links[addr] = []NodeID{}
			}
			if present {
				links[addr], zones[addr] = append(links[addr], node.ID), node.ZoneOfPlacer[addr]
			} else if len(links[addr]) == 0 {
				zones[addr] = cmp.Or(zones[addr], node.ZoneOfPlacer[addr])
			}
		}
	}
	placers := []Placer{}
	for _, addr := range slices.SortedFunc(maps.Keys(links), netip.AddrPort.Compare) {
		placers = append(placers, Placer{addr, links[addr], zones[addr]})
	}
	return placers
}

func (h Health) placerProblems() (problems []string) {
	placers := h.Placers()
	for _, placer := range placers {
		if len(placer.Ledgers) == 0 {
			problems = append(problems, fmt.Sprintf("placer %s is down, or reaches no ledger; if it is gone for good, run `capline cluster forget %[1]s`", placer.Addr))
		}
		if i := slices.IndexFunc(h.Nodes, func(n NodeHealth) bool { return n.PlacerStores[placer.Addr] != "" }); i >= 0 {
			// The quotes keep a placer from writing to the operator's terminal.
			problems = append(problems, fmt.Sprintf("placer %s cannot use the blob store: %q", placer.Addr, h.Nodes[i].PlacerStores[placer.Addr]))
		}
	}
	answered := slices.DeleteFunc(slices.Clone(h.Nodes), func(n NodeHealth) bool { return n.Error != "" })
	if len(placers) == 0 && len(answered) > 0 {
		return []string{"no placer has linked to a ledger, so no customer or machine can reach the cluster: start the placers, and see their logs"}
	}
	running := map[string]bool{}
	for _, node := range answered {
		for _, name := range node.Reach {
			running[name] = true
		}
	}
	for _, node := range answered {
		if len(node.Reach) < len(running) && !h.leftBehind(node) {
			problems = append(problems, fmt.Sprintf("ledger %d is reached by only %d of %d placers: let every placer connect to %s", node.ID, len(node.Reach), len(running), node.Addr))
		}
	}
	return append(problems, h.visitProblems()...)
}
