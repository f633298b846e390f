package layout

import (
	"maps"
	"net/netip"
	"slices"
)

// A Placer is one that some ledger has had a link from, named by the address at which that ledger sees it.
type Placer struct {
	Addr netip.AddrPort `json:"addr"`
	// Ledgers are those that it has a link to now. With none it is down.
	Ledgers []NodeID `json:"ledgers"`
}

// Placers lists every placer that a ledger which answered knows of, in the order of their addresses.
func (h Health) Placers() []Placer {
	links := map[netip.AddrPort][]NodeID{}
	for _, node := range h.Nodes {
		for addr, present := range node.Attendance {
			if links[addr] == nil {
				links[addr] = []NodeID{}
			}
			if present {
				links[addr] = append(links[addr], node.ID)
			}
		}
	}
	placers := []Placer{}
	for _, addr := range slices.SortedFunc(maps.Keys(links), netip.AddrPort.Compare) {
		placers = append(placers, Placer{addr, links[addr]})
	}
	return placers
}
