package backup

import (
	"encoding/json"
	"errors"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"slices"

	"capline/internal/ledger/setup"
	"capline/internal/proto/layout"
)

// A backup has the placers that had linked to the ledgers, so that the restored ones miss any that does not come back.

func (f folder) placersFile() sealedFile {
	return sealedFile{f.vault, filepath.Join(f.dir, "placers.sealed"), "backup " + f.ID + ", placers"}
}

func placersIn(health layout.Health) (placers []netip.AddrPort) {
	for _, placer := range health.Placers() {
		placers = append(placers, placer.Addr)
	}
	return placers
}

func placersOn(disks []setup.LedgerConfig) (placers []netip.AddrPort) {
	for _, disk := range disks {
		placers = append(placers, disk.KnownPlacers()...)
	}
	slices.SortFunc(placers, netip.AddrPort.Compare)
	return slices.Compact(placers)
}

func (f folder) savePlacers(placers []netip.AddrPort) error {
	return f.placersFile().save(func(w io.Writer) error { return json.NewEncoder(w).Encode(placers) })
}

// givePlacers gives none from a backup of release c84e5ac0, which lacks them.
func (f folder) givePlacers(ledger setup.LedgerConfig) error {
	var placers []netip.AddrPort
	err := f.placersFile().load(func(text io.Reader) error { return json.NewDecoder(text).Decode(&placers) })
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return ledger.RememberPlacers(placers)
}
