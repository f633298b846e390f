package store

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
)

const (
	segmentPrefix  = "log-"
	snapshotPrefix = "snapshot-"
	partialPrefix  = "partial-"
	// Unusable files are set aside, not deleted, until peers have made them good.
	damagedPrefix = "damaged-"
	lostMarker    = "awaiting-repair"
	markedMarker  = "marked"
)

func segmentName(number uint64) string { return fmt.Sprintf("%s%020d", segmentPrefix, number) }
func snapshotName(index uint64) string { return fmt.Sprintf("%s%020d", snapshotPrefix, index) }

// numbers returns, in order, the numbers of the names that have prefix.
func numbers(names []string, prefix string) []uint64 {
	var found []uint64
	for _, name := range names {
		digits, ok := strings.CutPrefix(name, prefix)
		if n, err := strconv.ParseUint(digits, 10, 64); ok && err == nil && len(digits) == 20 {
			found = append(found, n)
		}
	}
	return found
}

// Prune removes the snapshots before an index and the segments before a number.
// What it cannot remove is left for the next call.
func Prune(fs FS, snapshot, segment uint64) {
	names, _ := fs.List()
	for _, n := range numbers(names, segmentPrefix) {
		if n < segment {
			_ = fs.Remove(segmentName(n))
		}
	}
	for _, n := range numbers(names, snapshotPrefix) {
		if n < snapshot {
			_ = fs.Remove(snapshotName(n))
		}
	}
}

// NoteMarked records that the group has a mark, so that its absence is a loss from now on.
func NoteMarked(fs FS) error { return createMarker(fs, markedMarker) }

func createMarker(fs FS, name string) error {
	file, err := fs.Create(name)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), fs.Sync())
}

// MarkRepaired records that a replica which had lost data has caught up.
func MarkRepaired(fs FS) error {
	names, err := fs.List()
	for _, name := range names {
		if name == lostMarker || strings.HasPrefix(name, damagedPrefix) {
			err = errors.Join(err, fs.Remove(name))
		}
	}
	return errors.Join(err, fs.Sync())
}

// Probe makes a small write durable, which shows that the disk answers.
func Probe(fs FS) error {
	file, err := fs.Create(partialPrefix + "probe")
	if err != nil {
		return err
	}
	_, err = file.WriteAt([]byte{0}, 0)
	return errors.Join(err, file.Sync(), file.Close())
}
