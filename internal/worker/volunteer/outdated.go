package volunteer

import (
	"os"
	"path/filepath"
	"time"
)

// A record that could not be replaced lacks the stamps that came since. After a restart, its machine would take a cluster that
// has gone back for a sound one. So such a record is backdated, which takes no room on the disk, and which its next write undoes.

var backdatedTo = time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)

func (f *folder) markOutdated() {
	_ = os.Chtimes(filepath.Join(f.dir, recordFile), time.Time{}, backdatedTo) // On a read-only disk, the next start's own write fails.
}

func (f *folder) isOutdated() bool {
	const anyTimeZone = 24 * time.Hour // FAT keeps local times.
	info, err := os.Stat(filepath.Join(f.dir, recordFile))
	return err != nil || info.ModTime().Sub(backdatedTo).Abs() <= anyTimeZone
}
