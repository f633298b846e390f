// Package datacache keeps the data of customers' functions on a volunteer's disk, within a limit.
//
// A file is named by its data's index, and grows part by part. Nothing records how far it has come: each time that it
// is fetched, what it holds is checked, and the rest follows. So a crash or a damaged file needs no care.
package datacache

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
	"capline/internal/proto/spec"
)

// DefaultLimit has room for the largest data twice.
const DefaultLimit = 2 * spec.MaxDataBytes

// keptFree is left on the disk, for the worker's own files.
const keptFree = 1 << 20

var (
	// ErrNoRoom means that data does not fit in the limit, beside that which is in use.
	ErrNoRoom = errors.New("it does not fit in the worker's --disk")
	// ErrDiskFull means that it would, but the disk has less to give.
	ErrDiskFull = errors.New("the worker's disk has no room for it")
)

// A Shortfall is ErrNoRoom, with how many bytes of what is in use would have to go.
type Shortfall int64

func (Shortfall) Error() string { return ErrNoRoom.Error() }

func (Shortfall) Unwrap() error { return ErrNoRoom }

// Get returns one of a job's blobs, which it has checked against the hash.
type Get func(ctx context.Context, kind pack.Kind, hash ident.Hash) ([]byte, error)

// A Cache is a folder that only it uses. It is safe for concurrent use, and the zero value has room for nothing.
type Cache struct {
	Dir string
	// Limit is the most bytes of files.
	Limit int64

	mu    sync.Mutex
	holds []hold
	// checked has each file as it was when its content was last found right.
	checked map[string]fs.FileInfo

	// For tests, these stand in for safefile.FreeBytes and os.File.WriteAt.
	freeBytes func(dir string) (int64, error)
	writeAt   func(file *os.File, part []byte, offset int64) (int, error)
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
	if err := c.fetch(ctx, path, d, get); errors.Is(err, ErrDiskFull) {
		// A quota does not show in the free space. A part of a file is of no use, and the next try needs the others' room.
		release()
		return "", errors.Join(err, c.evictAll())
	} else if err != nil {
		return "", err
	}
	info, err := os.Stat(path)
	if err != nil {
		return "", err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.checked == nil {
		c.checked = map[string]fs.FileInfo{}
	}
	c.checked[nameOf(d)] = info
	return path, nil
}

// Intact reports that nothing has written, replaced or deleted the file since Hold returned it.
func (c *Cache) Intact(d spec.Data) bool {
	now, err := os.Stat(filepath.Join(c.Dir, nameOf(d)))
	c.mu.Lock()
	defer c.mu.Unlock()
	then := c.checked[nameOf(d)]
	return err == nil && then != nil && os.SameFile(now, then) && now.Size() == then.Size() && now.ModTime().Equal(then.ModTime())
}

// Trim brings the folder within a limit that has been lowered.
func (c *Cache) Trim() error { return c.makeRoom() }

// Clear deletes the folder.
func (c *Cache) Clear() error { return os.RemoveAll(c.Dir) }

func (c *Cache) fetch(ctx context.Context, path string, d spec.Data, get Get) (err error) {
	encoded, err := get(ctx, pack.DataIndexes, ident.Hash(d.Index))
	if err != nil {
		return err
	}
	index, err := pack.OpenIndex(d, encoded)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if err := c.complete(ctx, file, d, index, get); err != nil {
		return err
	}
	return os.Chtimes(file.Name(), time.Time{}, time.Now())
}

// complete holds no part in memory while it waits for one, since dozens of files may be waiting.
func (c *Cache) complete(ctx context.Context, file *os.File, d spec.Data, index pack.Index, get Get) error {
	whole, writeAt := sha256.New(), c.writeAt
	if writeAt == nil {
		writeAt = (*os.File).WriteAt
	}
	for number, hash := range index {
		offset, size := d.Part(number)
		held := sha256.New()
		if _, err := io.Copy(held, io.NewSectionReader(file, offset, size)); err != nil {
			return err
		} else if ident.Hash(held.Sum(nil)) != hash {
			if part, err := get(ctx, pack.DataParts, hash); err != nil {
				return err
			} else if int64(len(part)) != size {
				return fmt.Errorf("%w: part %d has %d bytes", pack.ErrWrongData, number, len(part))
			} else if _, err = writeAt(file, part, offset); err != nil {
				return fmt.Errorf("%w: %w", ErrDiskFull, err)
			}
		}
		if read, err := io.Copy(whole, io.NewSectionReader(file, offset, size)); err != nil || ctx.Err() != nil {
			return cmp.Or(err, ctx.Err())
		} else if read != size {
			return fmt.Errorf("%w: part %d has %d bytes", pack.ErrWrongData, number, read)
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
