package setup

import (
	"path/filepath"

	"capline/internal/proto/pki"
)

const allowedFormat = "capline-allowed-placers/2"

type allowedFile struct {
	Format string `json:"format"`
	pki.AllowList
}

func (c LedgerConfig) allowedPath() string { return filepath.Join(c.Data, "allowed-placers.json") }

// AllowedPlacers returns what RememberAllowed kept. A ledger that has lost it learns it again from its replica or its peers.
func (c LedgerConfig) AllowedPlacers() pki.AllowList {
	file, _ := readKept[allowedFile](c.allowedPath(), allowedFormat)
	return file.AllowList
}

// RememberAllowed keeps a list in the data folder.
func (c LedgerConfig) RememberAllowed(list pki.AllowList) error {
	return keep(c.allowedPath(), allowedFile{allowedFormat, list})
}
