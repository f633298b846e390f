package blob

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

var errStaleMiss = errors.New("its folder lists it, but this host's mount remembers it as missing")

// look runs an operation on a path, and calls the path missing only if its folder does not list it.
// A share's client may remember for half a minute that a name is missing, while another host makes it.
func (f folder) look(path string, operation func() error) error {
	err := operation()
	for range attempts {
		if !errors.Is(err, fs.ErrNotExist) || path == f.root {
			return err
		}
		var names []string
		if listErr := f.look(filepath.Dir(path), func() (err error) { names, err = namesIn(filepath.Dir(path)); return err }); listErr != nil {
			return listErr
		} else if !slices.Contains(names, filepath.Base(path)) {
			return err
		}
		// Opening the folder has made NFS look again. Other mounts do when asked to make the name.
		if err = operation(); errors.Is(err, fs.ErrNotExist) && !f.readOnly && os.Mkdir(path, 0o700) == nil {
			_ = os.Remove(path) // It had been deleted meanwhile.
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return errStaleMiss
	}
	return err
}

func namesIn(path string) ([]string, error) {
	dir, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = dir.Close() }()
	return dir.Readdirnames(0)
}

func (f folder) stat(key string) (info fs.FileInfo, err error) {
	err = f.look(f.file(key), func() (err error) { info, err = os.Stat(f.file(key)); return err })
	return info, err
}

func (f folder) readDir(key string) (entries []fs.DirEntry, err error) {
	err = f.look(f.file(key), func() (err error) { entries, err = os.ReadDir(f.file(key)); return err })
	return entries, err
}
