package cli

import (
	"errors"
	"io"
	"os"
	"path/filepath"

	"capline/internal/base/safefile"
)

// replaceFile writes a file beside path and renames it, so that a run that fails leaves no half a file that
// could pass for the whole. A link stays, and its target is replaced. A device or a pipe is written in place.
func replaceFile(path string, fill func(io.Writer) error) error {
	target, err := followLinks(path)
	if err != nil {
		return usageErrorf("cannot write %s: %w", path, err)
	}
	// A link such as /dev/stdout leads to a file that is open already, and that its text need not name.
	info, err := os.Stat(path)
	if named, _ := os.Stat(target); err == nil && (!info.Mode().IsRegular() || !os.SameFile(info, named) || isOwnStream(info)) {
		file, err := os.Create(path)
		if err != nil {
			return usageErrorf("cannot write the output: %w", err)
		}
		return errors.Join(fill(file), file.Close())
	}
	staged, err := os.CreateTemp(filepath.Dir(target), ".capline-*")
	if err != nil {
		return usageErrorf("cannot write %s: %w", path, errors.Unwrap(err))
	}
	if err = fill(staged); err == nil && target != path && info != nil { // Others may read it where it lies.
		err = staged.Chmod(info.Mode().Perm())
	}
	if err == nil {
		err = staged.Sync()
	}
	if err = errors.Join(err, staged.Close()); err == nil {
		err = os.Rename(staged.Name(), target)
	}
	if err != nil {
		return errors.Join(err, os.Remove(staged.Name()))
	}
	_ = safefile.SyncDir(filepath.Dir(target)) // A user's folder may be one that can only be written, or a share that syncs none.
	return nil
}

// writeFile is replaceFile for bytes that are at hand. It makes the file's folder.
func writeFile(path string, data []byte) error {
	if err := safefile.MkdirAll(filepath.Dir(path)); err != nil {
		return err
	}
	return replaceFile(path, func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	})
}

func isOwnStream(file os.FileInfo) bool {
	return isStream(os.Stdout, file) || isStream(os.Stderr, file)
}

func isStream(stream io.Writer, info os.FileInfo) bool {
	file, isFile := stream.(*os.File)
	if !isFile {
		return false
	}
	opened, _ := file.Stat()
	return os.SameFile(info, opened)
}

// leaveStreamTo prints on standard error from now on if standard output is path, which is to hold nothing else.
func (a *app) leaveStreamTo(path string) error {
	info, err := os.Stat(path)
	isPath := func(stream io.Writer) bool {
		return err == nil && info.Mode()&os.ModeCharDevice == 0 && isStream(stream, info) // Nobody reads a terminal or /dev/null back.
	}
	if isPath(a.stderr) {
		return usageErrorf("%s is also standard error, whose messages would spoil it: name another file", path)
	} else if isPath(a.stdout) {
		a.stdout = a.stderr
	}
	return nil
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
