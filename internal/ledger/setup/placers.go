package setup

import (
	"net/netip"
	"path/filepath"
)

const placersFormat = "capline-placers/2"

// A placerList lets a ledger miss a placer that died before the ledger last started.
// Losing it costs nothing while another ledger has one.
type placerList struct {
	Format  string           `json:"format"`
	Placers []netip.AddrPort `json:"placers"`
}

func (c LedgerConfig) placersPath() string { return filepath.Join(c.Data, "placers.json") }

// KnownPlacers returns what RememberPlacers kept.
func (c LedgerConfig) KnownPlacers() []netip.AddrPort {
	list, _ := readKept[placerList](c.placersPath(), placersFormat)
	return list.Placers
}

// RememberPlacers keeps a list of placers in the data folder.
func (c LedgerConfig) RememberPlacers(placers []netip.AddrPort) error {
	return keep(c.placersPath(), placerList{placersFormat, placers})
}
