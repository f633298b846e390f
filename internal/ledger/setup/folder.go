package setup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/gofrs/flock"

	"capline/internal/base/safefile"
)

// A draft's lock tells it from a user's folder of that name, and shows whether its writer still runs.
const draftName, draftLockName = "unfinished", "capline-draft.lock"

func isDraftLock(entry os.DirEntry) bool { return entry.Name() == draftLockName }

// CheckEmpty refuses a folder that holds anything but a draft of WriteFolder's.
func CheckEmpty(dir string) error {
	entries, err := os.ReadDir(dir)
	if len(entries) > 1 || len(entries) == 1 && !isDraft(dir, entries[0]) {
		return fmt.Errorf("%s is not empty, and may hold a cluster's only secret: name a new folder", dir)
	}
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}

func isDraft(dir string, entry os.DirEntry) bool {
	if entry.Name() != draftName || !entry.IsDir() {
		return false
	}
	entries, err := os.ReadDir(filepath.Join(dir, draftName))
	return err == nil && (len(entries) == 0 || slices.ContainsFunc(entries, isDraftLock))
}

// WriteFolder gives dir, which must be empty or absent, what fill writes. If fill fails, dir is left empty or absent.
// The draft is inside dir, since that may be a mount point or the working directory, which cannot be renamed over.
// So its entries appear one by one, and those that are named last only once all others have.
func WriteFolder(dir string, fill func(dir string) error, last ...string) (err error) {
	_, absent := os.Stat(dir)
	if err := errors.Join(CheckEmpty(dir), safefile.MkdirAll(dir)); err != nil {
		return err
	}
	draft := filepath.Join(dir, draftName)
	lock, err := lockDraft(draft)
	if err != nil {
		return err
	}
	defer func() {
		if err = errors.Join(err, lock.Close(), os.Remove(lock.Path()), os.Remove(draft), safefile.SyncDir(dir)); err != nil && absent != nil {
			_ = os.Remove(dir)
		}
	}()
	discard := func(name string) error { return os.RemoveAll(filepath.Join(draft, name)) }
	// Another command may have finished since the first check.
	if err := errors.Join(CheckEmpty(dir), eachDrafted(draft, discard)); err != nil {
		return err
	}
	if err := fill(draft); err != nil {
		return errors.Join(err, eachDrafted(draft, discard))
	}
	publish := func(name string) error { return os.Rename(filepath.Join(draft, name), filepath.Join(dir, name)) }
	err = eachDrafted(draft, func(name string) error {
		if slices.Contains(last, name) {
			return nil
		}
		return publish(name)
	})
	if err != nil || len(last) == 0 {
		return err
	}
	if err := safefile.SyncDir(dir); err != nil {
		return err
	}
	return eachDrafted(draft, publish)
}

// lockDraft makes a draft, or takes over that of a command which was killed.
func lockDraft(draft string) (*flock.Flock, error) {
	made := os.Mkdir(draft, 0o700)
	if made != nil && !errors.Is(made, os.ErrExist) {
		return nil, made
	}
	lock := flock.New(filepath.Join(draft, draftLockName))
	switch locked, err := lock.TryLock(); {
	case locked, err != nil && made == nil: // A share that has no locks will do for a new draft.
		return lock, nil
	case err != nil:
		return nil, fmt.Errorf("remove %s, unless another command is writing it: %w", draft, err)
	}
	return nil, fmt.Errorf("another command is writing %s: wait for it, or name a new folder", filepath.Dir(draft))
}

func eachDrafted(draft string, do func(name string) error) error {
	entries, err := os.ReadDir(draft)
	for _, entry := range slices.DeleteFunc(entries, isDraftLock) {
		err = errors.Join(err, do(entry.Name()))
	}
	return err
}
