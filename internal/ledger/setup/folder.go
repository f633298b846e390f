package setup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"capline/internal/base/safefile"
)

// CheckEmpty refuses a folder that holds anything.
func CheckEmpty(dir string) error {
	entries, err := os.ReadDir(dir)
	if len(entries) > 0 {
		return fmt.Errorf("%s is not empty, and may hold a cluster's only secret: name a new folder", dir)
	}
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}

// WriteFolder gives dir, which must be empty or absent, what fill writes. If fill fails, dir is left as it was.
// The draft is inside dir, since that may be a mount point or the working directory, which cannot be renamed over.
func WriteFolder(dir string, fill func(dir string) error) error {
	_, absent := os.Stat(dir)
	if err := errors.Join(CheckEmpty(dir), safefile.MkdirAll(dir)); err != nil {
		return err
	}
	draft := filepath.Join(dir, "unfinished")
	if err := os.Mkdir(draft, 0o700); err != nil {
		return err
	}
	if err := fill(draft); err != nil {
		if _ = os.RemoveAll(draft); absent != nil {
			_ = os.Remove(dir)
		}
		return err
	}
	entries, err := os.ReadDir(draft)
	for _, entry := range entries {
		err = errors.Join(err, os.Rename(filepath.Join(draft, entry.Name()), filepath.Join(dir, entry.Name())))
	}
	return errors.Join(err, os.Remove(draft), safefile.SyncDir(dir))
}
