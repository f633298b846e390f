// Package datacache keeps the data of customers' functions on a volunteer's disk, within a limit.
//
// A file is named by its data's index, and grows part by part. Nothing records how far it has come: each time that it
// is fetched, what it holds is checked, and the rest follows. So a crash, a full disk or a damaged file needs no care.
package datacache

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
	"capline/internal/proto/spec"
)

// DefaultLimit has room for the largest data twice.
const DefaultLimit = 2 * spec.MaxDataBytes

// ErrNoRoom means that data does not fit in the limit, beside that which is in use.
var ErrNoRoom = errors.New("it does not fit in the worker's --disk")

// Get returns one of a job's blobs, which it has checked against the hash.
type Get func(ctx context.Context, kind pack.Kind, hash ident.Hash) ([]byte, error)

// A Cache is a folder that only it uses. One goroutine may use it at a time.
type Cache struct {
	Dir string
	// Limit is the most bytes of files.
	Limit int64
}

// Path is where data lies once it has been fetched.
func (c Cache) Path(d spec.Data) string { return filepath.Join(c.Dir, d.Index.String()) }

// MakeRoom deletes the files that were fetched longest ago until d, which may be zero, fits. It spares those in use.
func (c Cache) MakeRoom(d spec.Data, inUse []spec.Data) error {
	entries, err := os.ReadDir(c.Dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var spare []fs.FileInfo
	needed, over := int64(d.Bytes), -c.Limit
	for _, entry := range entries {
		switch info, err := entry.Info(); {
		case err != nil:
			return err
		case info.Name() == d.Index.String():
		case slices.ContainsFunc(inUse, func(used spec.Data) bool { return used.Index.String() == info.Name() }):
			needed += info.Size()
		default:
			spare, over = append(spare, info), over+info.Size()
		}
	}
	if needed > c.Limit {
		return ErrNoRoom
	}
	slices.SortFunc(spare, func(a, b fs.FileInfo) int { return a.ModTime().Compare(b.ModTime()) })
	for over += needed; over > 0; over, spare = over-spare[0].Size(), spare[1:] {
		if err := os.Remove(filepath.Join(c.Dir, spare[0].Name())); err != nil {
			return err
		}
	}
	return nil
}

// Fetch makes the file at Path whole and right, with only the parts that it lacks. It spares the data in use.
func (c Cache) Fetch(ctx context.Context, d spec.Data, inUse []spec.Data, get Get) (err error) {
	if err := c.MakeRoom(d, inUse); err != nil {
		return err
	}
	encoded, err := get(ctx, pack.DataIndexes, ident.Hash(d.Index))
	if err != nil {
		return err
	}
	index, err := pack.OpenIndex(d, encoded)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(c.Dir, 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(c.Path(d), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if err := complete(ctx, file, d, index, get); err != nil {
		return err
	}
	return os.Chtimes(file.Name(), time.Time{}, time.Now())
}

func complete(ctx context.Context, file *os.File, d spec.Data, index pack.Index, get Get) error {
	whole, held := sha256.New(), make([]byte, min(d.Bytes, spec.DataPartBytes))
	for number, hash := range index {
		offset, size := d.Part(number)
		part := held[:size]
		if _, err := file.ReadAt(part, offset); err != nil && !errors.Is(err, io.EOF) {
			return err
		} else if err != nil || sha256.Sum256(part) != hash {
			if part, err = get(ctx, pack.DataParts, hash); err != nil {
				return err
			} else if int64(len(part)) != size {
				return fmt.Errorf("%w: part %d has %d bytes", pack.ErrWrongData, number, len(part))
			} else if _, err = file.WriteAt(part, offset); err != nil {
				return err
			}
		}
		if whole.Write(part); ctx.Err() != nil {
			return ctx.Err()
		}
	}
	if spec.Hash(whole.Sum(nil)) != d.SHA256 {
		return pack.ErrWrongData
	}
	// Windows cannot change the size of a file that is in use, even to what it is.
	if info, err := file.Stat(); err != nil || info.Size() == int64(d.Bytes) {
		return err
	}
	return file.Truncate(int64(d.Bytes))
}
