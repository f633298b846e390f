package blob

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

const (
	// MaxCell is the size of the largest value that every store's cells take. A folder keeps the value in a file's name.
	MaxCell = 120
	// MaxBucketCell is the same for a bucket.
	MaxBucketCell = 2 << 20
)

func (folder) CellLimit() int { return MaxCell }
func (bucket) CellLimit() int { return MaxBucketCell }

// Errors of a Swap.
var (
	// ErrChanged reports that the cell is not at the version that was named.
	ErrChanged = errors.New("another writer has changed it")
	// ErrThrottled reports that the store wants the cell written less often.
	ErrThrottled = errors.New("the store limits how often a key is written")
)

// A Version stands for one value of a cell. The zero Version stands for no cell.
type Version string

func checkCell(ctx context.Context, key string, value []byte, limit int) error {
	if len(value) == 0 || len(value) > limit {
		return blobError(key, fmt.Errorf("a cell holds 1 to %d bytes, not %d", limit, len(value)))
	}
	return errors.Join(checkKey(key), ctx.Err())
}

// In a folder a cell is a folder with one empty file, whose name is the value. A swap renames that file, which the
// file server does atomically and only if the old name is there. No lock is held, so a frozen writer blocks nobody.

func (f folder) Load(ctx context.Context, key string) ([]byte, Version, error) {
	if err := checkKey(key); err != nil {
		return nil, "", err
	}
	leave, err := f.mount.enter(ctx)
	if err != nil {
		return nil, "", err
	}
	defer leave()
	list := func() ([]fs.DirEntry, error) { return f.readDir(key) }
	entries, err := valuesIn(list)
	if isAbsent(err) || err == nil && len(entries) == 0 {
		if f.readOnly {
			return f.readUnconverted(key)
		}
		if err = f.convertCell(key); err == nil {
			entries, err = valuesIn(list)
		}
	}
	var note []byte
	if err == nil && len(entries) == 1 {
		listed := entries[0].Name()
		if note, err = f.noteIn(key, entries[0]); isAbsent(err) { // A swap has come between, so no note holds any more.
			if entries, err = valuesIn(list); err == nil && len(entries) == 1 && entries[0].Name() == listed {
				err = errStaleMiss
			}
		}
	}
	if err != nil {
		return nil, "", fileError(key, err)
	}
	switch len(entries) {
	case 0:
		return nil, "", blobError(key, ErrNotFound)
	case 1:
		value, err := valueOf(entries[0].Name(), note)
		return value, Version(entries[0].Name()), blobError(key, err)
	}
	return nil, "", blobError(key, errManyValues(len(entries)))
}

// mostListings would all have to be torn, each by a swap of its own, for a sound cell to seem missing or damaged.
const mostListings = 10

// valuesIn returns the files of a cell's folder. A listing can take several system calls, and one that a swap
// comes between may show both names or neither. So only a folder that keeps showing that is believed.
func valuesIn(list func() ([]fs.DirEntry, error)) (entries []fs.DirEntry, err error) {
	for range mostListings {
		entries, err = list()
		if entries = slices.DeleteFunc(entries, func(e fs.DirEntry) bool { return checkKey(e.Name()) != nil }); err != nil || len(entries) == 1 {
			break
		}
	}
	return entries, err
}

func (f folder) Swap(ctx context.Context, key string, old Version, value []byte) (Version, error) {
	if err := checkCell(ctx, key, value, MaxCell); err != nil {
		return "", err
	}
	leave, err := f.mount.enter(ctx)
	if err != nil {
		return "", err
	}
	defer leave()
	cell, name := f.file(key), hex.EncodeToString(value)
	if old == "" {
		return Version(name), blobError(key, f.createCell(cell, name, nil))
	}
	err = os.Rename(filepath.Join(cell, string(old)), filepath.Join(cell, name))
	if isAbsent(err) {
		err = ErrChanged
	} else if err == nil {
		err = errors.Join(eraseNote(filepath.Join(cell, name)), syncFolder(cell))
	}
	return Version(name), blobError(key, err)
}

// createCell relies on a rename's refusal to replace a folder that holds anything.
func (f folder) createCell(cell, name string, note []byte) error {
	staging, err := f.staging()
	if err != nil {
		return err
	}
	staged, err := os.MkdirTemp(staging, "")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(staged) }() // Otherwise sweepStaging will.
	if err := errors.Join(writeCellFile(filepath.Join(staged, name), note), syncFolder(staged)); err != nil {
		return err
	}
	if err = f.publish(staged, cell, os.Rename); errors.Is(err, fs.ErrExist) {
		return ErrChanged
	}
	return err
}
