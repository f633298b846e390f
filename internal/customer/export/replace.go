package export

import (
	"cmp"
	"context"
	"errors"
	"hash"
	"io"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"capline/internal/base/safefile"
	"capline/internal/base/sleep"
	"capline/internal/proto/api"
)

// replaceFile writes a file beside path and renames it, so that a run that fails leaves no half a file that
// could pass for the whole. A link stays, and its target is replaced. A device or a pipe is written in place.
// It asks allow last of all, when only the rename of the staged file is left, and sum has had its bytes.
func replaceFile(path string, fill func(io.Writer) error, sum hash.Hash, allow func() error) error {
	target, err := followLinks(path)
	if err != nil {
		return api.Errorf(api.Invalid, "cannot write %s: %v", path, err)
	}
	// A link such as /dev/fd/3 leads to a file that is open already, and that its text need not name.
	info, err := os.Stat(path)
	if named, _ := os.Stat(target); err == nil && (!info.Mode().IsRegular() || !os.SameFile(info, named)) {
		file, err := os.Create(path)
		if err != nil {
			return api.Errorf(api.Invalid, "cannot write the output: %v", err)
		}
		return errors.Join(fill(file), file.Close())
	}
	staged, err := os.CreateTemp(filepath.Dir(target), ".capline-*")
	if err != nil {
		return api.Errorf(api.Invalid, "cannot write %s: %v", path, errors.Unwrap(err))
	}
	if err = syncingMeanwhile(staged, hashing(fill, sum)); err == nil && target != path && info != nil { // Others may read it where it lies.
		err = staged.Chmod(info.Mode().Perm())
	}
	if err == nil {
		err = staged.Sync()
	}
	if err = errors.Join(err, staged.Close()); err == nil {
		err = publish(staged.Name(), target, allow)
	}
	if err != nil {
		return errors.Join(err, os.Remove(staged.Name()))
	}
	_ = safefile.SyncDir(filepath.Dir(target)) // A user's folder may be one that can only be written, or a share that syncs none.
	return nil
}

// publish takes a free name by a hard link, which unlike a rename fails if another file has come since allow looked.
func publish(staged, target string, allow func() error) error {
	if _, err := os.Lstat(target); err != nil {
		if err := allow(); err != nil {
			return err
		} else if os.Link(staged, target) == nil {
			return os.Remove(staged)
		}
	}
	if err := allow(); err != nil {
		return err
	}
	return os.Rename(staged, target)
}

// syncingMeanwhile keeps the disk at work while a file is filled, so that its last sync is short.
func syncingMeanwhile(file *os.File, fill func(io.Writer) error) error {
	const every = 250 * time.Millisecond
	filling, stop := context.WithCancel(context.Background())
	var syncs errgroup.Group
	syncs.Go(func() (err error) {
		for err == nil && sleep.For(filling, every) {
			err = file.Sync()
		}
		return err
	})
	err := fill(file)
	stop()
	return cmp.Or(err, syncs.Wait())
}

// streamOf returns the command's standard output or error if that is the file at path, and otherwise nil.
func (g Guard) streamOf(path string) io.Writer {
	for _, stream := range g.Streams {
		if IsKeptStream(stream, path) {
			return stream
		}
	}
	return nil
}

// IsKeptStream reports whether a stream goes to path, to be read back. Nobody reads a terminal or /dev/null back.
func IsKeptStream(stream io.Writer, path string) bool {
	file, hasFile := stream.(*os.File)
	if !hasFile {
		return false
	}
	opened, err := file.Stat()
	return err == nil && opened.Mode()&os.ModeCharDevice == 0 && isFile(path, opened)
}

// realPath gives a place one name, however it is reached, and whether or not a file is there.
func realPath(path string) (string, error) {
	path, err := followLinks(path)
	if err != nil {
		return "", err
	}
	dir, name := filepath.Split(path)
	if dir, err = filepath.EvalSymlinks(dir + "."); err != nil {
		return "", err
	}
	if filepath.IsAbs(dir) {
		return filepath.Join(dir, name), nil
	}
	here, err := os.Getwd()
	if err == nil {
		here, err = filepath.EvalSymlinks(here)
	}
	return filepath.Join(here, dir, name), err
}

// followLinks returns the name that a link leads to, whether or not there is such a file.
func followLinks(path string) (string, error) {
	const most = 40
	for range most {
		target, err := os.Readlink(path)
		if err != nil {
			return path, nil // It is no link.
		}
		if !filepath.IsAbs(target) {
			dir, _ := filepath.Split(path)
			target = dir + target // Join would take ".." out of a folder's name, and not out of the folder.
		}
		dir, name := filepath.Split(target)
		if dir, err = filepath.EvalSymlinks(dir + "."); err != nil {
			return "", err
		}
		path = filepath.Join(dir, name)
	}
	return "", errors.New("its links form a loop")
}
