// Package store keeps one replica's log and snapshots in a folder.
//
// The folder holds log segments (log-N), snapshots (snapshot-INDEX), and empty files
// that say that the group has a mark, or that the replica is known to lack data.
// Files are made of checksummed frames and are never changed after a restart, so
// any mixture of their past states loads as a past state, or as known damage.
package store

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"
)

// FS is one folder. Creations, renames and removals are durable after Sync.
type FS interface {
	// Create makes an empty file, replacing any of that name.
	Create(name string) (File, error)
	// CreateLog is Create for a file that is only appended to, with a Sync after
	// each write. The file may end in extra zeros.
	CreateLog(name string) (File, error)
	Open(name string) (File, error)
	// List returns the names of the files, sorted.
	List() ([]string, error)
	Rename(from, to string) error
	Remove(name string) error
	Sync() error
}

// File is an open file. Writes are durable after Sync.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	Truncate(size int64) error
	Sync() error
}

// Dir is the FS of a folder of the operating system.
type Dir string

// MakeDir creates a folder and its missing parents durably.
func MakeDir(path string) (Dir, error) {
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
		return Dir(path), err
	}
	parent, err := MakeDir(filepath.Dir(path))
	if err != nil {
		return "", err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return "", err
	}
	return Dir(path), parent.Sync()
}

func (d Dir) path(name string) string { return filepath.Join(string(d), name) }

func (d Dir) open(name string, flags int) (File, error) {
	f, err := os.OpenFile(d.path(name), os.O_RDWR|flags, 0o600)
	if err != nil {
		return nil, err
	}
	return osFile{f}, nil
}

// Create implements FS.
func (d Dir) Create(name string) (File, error) { return d.open(name, os.O_CREATE|os.O_TRUNC) }

// Open implements FS.
func (d Dir) Open(name string) (File, error) { return d.open(name, 0) }

// Rename implements FS.
func (d Dir) Rename(from, to string) error { return os.Rename(d.path(from), d.path(to)) }

// Remove implements FS.
func (d Dir) Remove(name string) error { return os.Remove(d.path(name)) }

// List implements FS.
func (d Dir) List() ([]string, error) {
	entries, err := os.ReadDir(string(d))
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name()
	}
	return names, err
}

// Sync implements FS.
func (d Dir) Sync() error {
	if runtime.GOOS == "windows" { // folders cannot be synced there
		return nil
	}
	f, err := os.Open(string(d))
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

type osFile struct{ *os.File }

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
