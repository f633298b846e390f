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

const kinFormat = "capline-placer-kin/1"

// A kinList lets a ledger know a placer that comes back at another address: see rollcall.KinOf.
type kinList struct {
	Format string                    `json:"format"`
	Kin    map[netip.AddrPort]string `json:"kin"`
}

func (c LedgerConfig) kinPath() string { return filepath.Join(c.Data, "placer-kin.json") }

// KnownKin returns what RememberKin kept.
func (c LedgerConfig) KnownKin() map[netip.AddrPort]string {
	list, _ := readKept[kinList](c.kinPath(), kinFormat)
	return list.Kin
}

// RememberKin keeps the placers' kin in the data folder.
func (c LedgerConfig) RememberKin(kin map[netip.AddrPort]string) error {
	return keep(c.kinPath(), kinList{kinFormat, kin})
}
