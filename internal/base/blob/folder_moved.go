package blob

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// A copy of a bucket has each cell as a file that holds the value. No rename puts a folder in a file's place, so the
// folder is made beside it, and moves in once the file has gone. Anyone can finish that. Someone who is late undoes
// nothing, since neither a removal nor a rename touches a folder that holds anything.
const movedSuffix = "~moved"

// convertCell makes a cell of the file at key, if there is one, or finishes a conversion that was begun.
func (f folder) convertCell(key string) error {
	cell := f.file(key)
	if info, err := os.Lstat(cell); err == nil && info.Mode().IsRegular() {
		if err := f.setAside(cell, info.Size()); err != nil {
			if now, _ := os.Lstat(cell); now != nil && now.Mode().IsRegular() {
				return err
			}
		}
	}
	// Unlike os.Rename this replaces an empty folder, which look may make for a moment.
	switch err := syscall.Rename(cell+movedSuffix, cell); {
	case isAbsent(err):
		return nil
	case errors.Is(err, fs.ErrExist): // It is out of date, and must never take the place of a cell that is lost.
		_ = removeDurably(cell + movedSuffix) // It fails for one who has just made it again, and will remove it.
		return nil
	case err != nil:
		return err
	}
	return syncFolder(filepath.Dir(cell))
}

// readUnconverted is Load for a cell that may still be a file, and must stay one.
func (f folder) readUnconverted(key string) ([]byte, Version, error) {
	value, err := os.ReadFile(f.file(key))
	return value, Version(hex.EncodeToString(value)), fileError(key, err)
}

func (f folder) setAside(cell string, size int64) error {
	if size == 0 || size > MaxBucketCell {
		return fmt.Errorf("a file of %d bytes is in the place of the cell's folder", size)
	}
	value, err := os.ReadFile(cell)
	if err != nil {
		return err
	}
	name, note := hex.EncodeToString(value[:min(len(value), MaxCell)]), []byte(nil)
	if len(value) > MaxCell { // A name cannot hold it all.
		note = noteOf(name, value)
	}
	if err := f.createCell(cell+movedSuffix, name, note); err != nil && !errors.Is(err, ErrChanged) {
		return err
	}
	return os.Remove(cell)
}
