package faults

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"
)

const (
	// takeTries bounds the attempts at one copy of a folder whose files keep coming and going.
	takeTries = 5
	// tailBytes covers the zeros that a log keeps ahead of its last entry, and later fills in place.
	tailBytes = 1 << 20
)

// An album is a rolling series of copies of one live data folder.
//
// A ledger changes its files only near their ends, so a hard link and a true copy of the tail make a copy that later
// writes and deletions cannot change, at no cost to the server. With the same names before and after, it is what a crash could have left.
type album struct {
	source, dir string
	copies      []diskCopy // oldest first
	taken       int
}

type diskCopy struct {
	at    time.Time
	dir   string
	files []copiedFile
}

type copiedFile struct {
	path string
	mode fs.FileMode
	size int64
	tail []byte
}

// readTail reads twice, and keeps what did not change. A writer may overtake one read and leave it with zeros before
// later entries. A ledger would see that damage, and the point of a rollback is that it sees nothing.
func (f *copiedFile) readTail(from string) error {
	src, err := os.Open(from)
	if err != nil {
		return err
	}
	defer func() { _ = src.Close() }()
	var reads [2][]byte
	for i := range reads {
		reads[i] = make([]byte, f.size-f.tailStart())
		if _, err := src.ReadAt(reads[i], f.tailStart()); err != nil && !errors.Is(err, io.EOF) {
			return err
		}
	}
	f.tail = reads[0]
	for i := range f.tail {
		if f.tail[i] != reads[1][i] {
			clear(f.tail[i:])
			break
		}
	}
	return nil
}

func (f *copiedFile) tailStart() int64 { return max(0, f.size-tailBytes) }

// take adds a copy, and drops those that no rollback of up to the given age could need.
func (a *album) take(oldest time.Duration) (err error) {
	for len(a.copies) > 1 && time.Since(a.copies[1].at) > oldest {
		if err := os.RemoveAll(a.copies[0].dir); err != nil {
			return err
		}
		a.copies = a.copies[1:]
	}
	for range takeTries {
		a.taken++
		next := diskCopy{at: time.Now(), dir: filepath.Join(a.dir, strconv.Itoa(a.taken))}
		if err = next.link(a.source); err == nil {
			a.copies = append(a.copies, next)
			return nil
		}
		if err := os.RemoveAll(next.dir); err != nil {
			return err
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil // the folder was too busy, and the next turn will do
	}
	return err
}

func (c *diskCopy) link(source string) (err error) {
	if err := os.MkdirAll(c.dir, 0o700); err != nil {
		return err
	}
	c.files, err = list(source)
	if err != nil {
		return err
	}
	for i, file := range c.files {
		if !file.mode.IsRegular() {
			continue
		}
		link := filepath.Join(c.dir, strconv.Itoa(i))
		if err := os.Link(filepath.Join(source, file.path), link); err != nil {
			return err
		}
		if err := c.files[i].readTail(link); err != nil {
			return err
		}
	}
	after, err := list(source)
	if err == nil && !slices.EqualFunc(c.files, after, func(a, b copiedFile) bool { return a.path == b.path }) {
		return fs.ErrNotExist
	}
	return err
}

func list(root string) (files []copiedFile, err error) {
	err = fs.WalkDir(os.DirFS(root), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		info, err := entry.Info()
		if err == nil {
			files = append(files, copiedFile{path: path, mode: info.Mode(), size: info.Size()})
		}
		return err
	})
	return files, err
}

// restore replaces the folder, whose server must be dead, with the latest copy from before the time, or else the
// earliest. It returns when that copy was taken.
func (a *album) restore(before time.Time) (time.Time, error) {
	if len(a.copies) == 0 {
		return time.Time{}, fmt.Errorf("no copy of %s was taken", a.source)
	}
	later, _ := slices.BinarySearchFunc(a.copies, before, func(c diskCopy, t time.Time) int { return c.at.Compare(t) })
	chosen := a.copies[max(later-1, 0)]
	err := os.RemoveAll(a.source)
	for i, file := range chosen.files {
		switch path := filepath.Join(a.source, file.path); {
		case err != nil:
		case file.mode.IsDir():
			err = os.Mkdir(path, file.mode.Perm())
		case file.mode.IsRegular():
			err = copyStart(path, filepath.Join(chosen.dir, strconv.Itoa(i)), file)
		}
	}
	return chosen.at, err
}

func copyStart(to, from string, file copiedFile) error {
	src, err := os.Open(from)
	if err != nil {
		return err
	}
	defer func() { _ = src.Close() }()
	dst, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, file.mode.Perm())
	if err != nil {
		return err
	}
	_, err = io.Copy(dst, io.MultiReader(io.LimitReader(src, file.tailStart()), bytes.NewReader(file.tail)))
	return errors.Join(err, dst.Close())
}
