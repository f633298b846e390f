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
	"sync"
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

// A Cache is a folder that only it uses. It is safe for concurrent use, and the zero value has room for nothing.
type Cache struct {
	Dir string
	// Limit is the most bytes of files.
	Limit int64

	mu    sync.Mutex
	holds []hold
}

// A hold keeps a file's room until its context ends.
type hold struct {
	ctx  context.Context
	data spec.Data
}

func nameOf(d spec.Data) string { return d.Index.String() }

// Hold returns the path of a whole and right copy of the data, which stays until ctx ends. It gets only the parts that it lacks.
func (c *Cache) Hold(ctx context.Context, d spec.Data, get Get) (path string, err error) {
	ctx, release := context.WithCancel(ctx)
	defer func() {
		if err != nil {
			release()
		}
	}()
	if err := c.makeRoom(hold{ctx, d}); err != nil {
		return "", err
	}
	path = filepath.Join(c.Dir, nameOf(d))
	if err := fetch(ctx, path, d, get); err != nil {
		return "", err
	}
	return path, nil
}

// Trim brings the folder within a limit that has been lowered.
func (c *Cache) Trim() error { return c.makeRoom() }

// Clear deletes the folder.
func (c *Cache) Clear() error { return os.RemoveAll(c.Dir) }

// makeRoom takes further holds if they fit beside the others. Of the files that nobody holds, it deletes those that were used longest ago.
func (c *Cache) makeRoom(further ...hold) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.holds = slices.DeleteFunc(c.holds, func(h hold) bool { return h.ctx.Err() != nil })
	holds, held, over := slices.Concat(c.holds, further), map[string]int64{}, -c.Limit
	for _, h := range holds {
		more := max(0, int64(h.data.Bytes)-held[nameOf(h.data)])
		held[nameOf(h.data)] += more
		over += more
	}
	entries, err := os.ReadDir(c.Dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var spare []fs.FileInfo
	var spareBytes int64
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil {
			return err
		} else if held[info.Name()] == 0 {
			spare, spareBytes = append(spare, info), spareBytes+info.Size()
		} else {
			over += max(0, info.Size()-held[info.Name()]) // A placer may understate a size.
		}
	}
	if over > 0 {
		return ErrNoRoom
	}
	slices.SortFunc(spare, func(a, b fs.FileInfo) int { return a.ModTime().Compare(b.ModTime()) })
	for over += spareBytes; over > 0; over, spare = over-spare[0].Size(), spare[1:] {
		if err := os.Remove(filepath.Join(c.Dir, spare[0].Name())); err != nil {
			return err
		}
	}
	c.holds = holds
	return nil
}

func fetch(ctx context.Context, path string, d spec.Data, get Get) (err error) {
	encoded, err := get(ctx, pack.DataIndexes, ident.Hash(d.Index))
	if err != nil {
		return err
	}
	index, err := pack.OpenIndex(d, encoded)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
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
