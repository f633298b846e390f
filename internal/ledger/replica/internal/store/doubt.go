package store

import (
	"fmt"
	"strings"

	"capline/internal/ledger/replica/internal/wire"
)

// A doubt is an empty file, whose name has its term and its cause.
const (
	doubtPrefix = "unproven-"
	doubtName   = doubtPrefix + "%d-%d"
)

// NoteDoubt replaces the folder's doubt. The zero Doubt only removes it.
func NoteDoubt(fs FS, doubt wire.Doubt) error {
	keep := fmt.Sprintf(doubtName, doubt.Term, doubt.Why)
	if doubt != (wire.Doubt{}) {
		if err := createMarker(fs, keep); err != nil {
			return err
		}
	}
	names, err := fs.List()
	if err != nil {
		return err
	}
	for _, name := range names {
		if strings.HasPrefix(name, doubtPrefix) && name != keep {
			if err := fs.Remove(name); err != nil {
				return err
			}
		}
	}
	return fs.Sync()
}

// doubtIn joins the doubts of a folder, which has two if a NoteDoubt was cut short.
func doubtIn(names []string) (doubt wire.Doubt) {
	for _, name := range names {
		var found wire.Doubt
		if _, err := fmt.Sscanf(name, doubtName, &found.Term, &found.Why); err == nil {
			doubt.Term, doubt.Why = max(doubt.Term, found.Term), doubt.Why|found.Why
		}
	}
	return doubt
}
