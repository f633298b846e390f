package setup

import (
	"path/filepath"
)

const lastBackupFormat = "capline-last-backup/2"

// A lastBackup serves only a metric, so losing it costs a false alarm at most.
type lastBackup struct {
	Format string `json:"format"`
	Taken  int64  `json:"taken"`
}

func (c LedgerConfig) lastBackupPath() string { return filepath.Join(c.Data, "last-backup.json") }

// LastBackup returns what RememberBackup kept, or zero.
func (c LedgerConfig) LastBackup() int64 {
	last, _ := readKept[lastBackup](c.lastBackupPath(), lastBackupFormat)
	return last.Taken
}

// RememberBackup keeps in the data folder when a backup was taken, in Unix seconds.
func (c LedgerConfig) RememberBackup(taken int64) error {
	return keep(c.lastBackupPath(), lastBackup{lastBackupFormat, taken})
}
