package setup

import (
	"os"
	"path/filepath"

	"capline/internal/proto/pki"
)

const allowedFormat = "capline-allowed-placers/1"

type allowedFile struct {
	Format string `json:"format"`
	pki.AllowList
}

func (c LedgerConfig) allowedPath() string { return filepath.Join(c.Data, "allowed-placers.json") }

// AllowedPlacers returns what RememberAllowed kept. A ledger that has lost it learns it again from its replica or its peers.
func (c LedgerConfig) AllowedPlacers() pki.AllowList {
	var file allowedFile
	if data, err := os.ReadFile(c.allowedPath()); err != nil || decode(data, allowedFormat, &file) != nil {
		return pki.AllowList{}
	}
	return file.AllowList
}

// RememberAllowed keeps a list in the data folder.
func (c LedgerConfig) RememberAllowed(list pki.AllowList) error {
	return save(c.allowedPath(), allowedFile{allowedFormat, list})
}
