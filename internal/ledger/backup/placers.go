package backup

import (
	"encoding/json"
	"errors"
	"io"
	"net/netip"
	"os"
	"path/filepath"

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

func (f folder) savePlacers(placers []netip.AddrPort) error {
	return f.placersFile().save(func(w io.Writer) error { return json.NewEncoder(w).Encode(placers) })
}

// placers returns none from a backup of release c84e5ac0, which lacks them.
func (f folder) placers() (placers []netip.AddrPort, _ error) {
	err := f.placersFile().load(func(text io.Reader) error { return json.NewDecoder(text).Decode(&placers) })
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	return placers, err
}

func (f folder) givePlacers(ledger setup.LedgerConfig) error {
	placers, err := f.placers()
	if err != nil || placers == nil {
		return err
	}
	return ledger.RememberPlacers(placers)
}
