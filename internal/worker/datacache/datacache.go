// Package datacache keeps the data of customers' functions on a volunteer's disk, within a limit.
//
// A file is named by its data's index, and grows part by part. Nothing records how far it has come: each time that it
// is fetched, what it holds is checked, and the rest follows. So a crash or a damaged file needs no care.
package datacache

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
	"capline/internal/proto/spec"
)

// DefaultLimit has room for three models of the usual 5 GB.
const DefaultLimit = 16 << 30

// A download leaves keptFree on the disk for the worker's own files, and one ownersShare of its size for the volunteer's.
const keptFree, ownersShare = 1 << 20, 4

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

// Get writes one of a job's blobs, and returns its length once it has checked it against the hash. Several calls may be open at once.
type Get func(ctx context.Context, kind pack.Kind, hash ident.Hash, to Place) (length int64, _ error)

// A Cache is a folder that only it uses. It is safe for concurrent use, and the zero value has room for nothing.
type Cache struct {
	Dir string
	// Limit is the most bytes of files.
	Limit int64
	// Cores, if set, is how many may check files.
	Cores int
	// Forget, if set, must end all that has some data open. Until then a deleted file keeps its room.
	Forget func(spec.Data)

	// hashing is held while a file is checked, so that all share Cores.
	hashing sync.Mutex

	mu    sync.Mutex
	holds []hold
	// checked has each file as it was when its content was last found right.
	checked map[string]fs.FileInfo
	// lent has the data of each file whose path has been given out.
	lent map[string]spec.Data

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
	if c.renew(d, nil) {
		return path, nil
	}
	checked, err := c.fetch(ctx, path, d, get)
	if errors.Is(err, ErrDiskFull) {
		// A quota does not show in the free space. A part of a file is of no use, and the next try needs the others' room.
		release()
		return "", errors.Join(err, c.evictAll())
	} else if err != nil {
		return "", err
	} else if !c.renew(d, checked) {
		return "", errChanged
	}
	return path, nil
}

var errChanged = errors.New("something else changed its file on the worker's disk")

// renew marks a file as used now, if it is intact or still as it was just checked. Intact never sees that as a change.
func (c *Cache) renew(d spec.Data, checked fs.FileInfo) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.isStill(d, c.checked[nameOf(d)]) && !c.isStill(d, checked) {
		return false
	}
	path := filepath.Join(c.Dir, nameOf(d))
	_ = os.Chtimes(path, time.Time{}, time.Now()) // Otherwise it only makes room sooner.
	info, err := os.Stat(path)
	if c.checked == nil {
		c.checked, c.lent = map[string]fs.FileInfo{}, map[string]spec.Data{}
	}
	c.checked[nameOf(d)], c.lent[nameOf(d)] = info, d
	return err == nil
}

// Lacks is about how many bytes Hold would get. It goes by the file's size alone.
func (c *Cache) Lacks(d spec.Data) int64 {
	info, err := os.Stat(filepath.Join(c.Dir, nameOf(d)))
	if err != nil {
		return int64(d.Bytes)
	}
	return max(0, int64(d.Bytes)-info.Size())
}

// Intact reports that nothing has written, replaced or deleted the file since Hold returned it.
func (c *Cache) Intact(d spec.Data) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.isStill(d, c.checked[nameOf(d)])
}

func (c *Cache) isStill(d spec.Data, then fs.FileInfo) bool {
	now, err := os.Stat(filepath.Join(c.Dir, nameOf(d)))
	return err == nil && then != nil && os.SameFile(now, then) && now.Size() == then.Size() && now.Size() == int64(d.Bytes) && now.ModTime().Equal(then.ModTime())
}

// Verify reads a held file, which may be in use, and reports whether it is right.
func (c *Cache) Verify(ctx context.Context, d spec.Data) bool {
	file, err := os.Open(filepath.Join(c.Dir, nameOf(d)))
	if err != nil {
		return false
	}
	defer func() { _ = file.Close() }()
	found, err := c.hashParts(ctx, file, d)
	return err == nil && found.IsOf(d)
}

// Doubt has the next Hold read the file again. Otherwise it trusts one that is intact.
func (c *Cache) Doubt(d spec.Data) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.checked, nameOf(d))
}

// SetLimit changes Limit while the cache is in use.
func (c *Cache) SetLimit(limit int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.Limit = limit
}

// Trim brings the folder within a limit that has been lowered.
func (c *Cache) Trim() error { return c.makeRoom() }

// Clear deletes the folder.
func (c *Cache) Clear() error { return os.RemoveAll(c.Dir) }

// fetch returns the file as it was before it was read and found right. It asks for nothing if the file is whole.
// The index covers every byte, so the hash of the whole is not checked too. A download may take hours, so its result is read again.
func (c *Cache) fetch(ctx context.Context, path string, d spec.Data, get Get) (_ fs.FileInfo, err error) {
	file, unwritable := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if unwritable != nil { // A whole file serves in a read-only folder too.
		if file, err = os.Open(path); err != nil {
			return nil, unwritable
		}
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	for completed := false; ; completed = true {
		info, err := file.Stat()
		if err != nil {
			return nil, err
		}
		held, err := c.hashParts(ctx, file, d)
		if err != nil || held.IsOf(d) && info.Size() == int64(d.Bytes) {
			return info, err
		} else if completed {
			return nil, errChanged
		} else if unwritable != nil {
			return nil, unwritable
		} else if c.hasOtherSize(ctx, file, d, info.Size()) {
			return nil, fmt.Errorf("%w: it has %d bytes", pack.ErrWrongData, info.Size())
		}
		if err := c.complete(ctx, file, d, held, get); err != nil {
			return nil, err
		}
	}
}

func (c *Cache) hashParts(ctx context.Context, file *os.File, d spec.Data) (pack.Index, error) {
	c.hashing.Lock()
	defer c.hashing.Unlock()
	return pack.HashParts(ctx, file, d, c.Cores)
}

// hasOtherSize reports that a file is whole at its present size, so d is false. Parts are written before they are checked, which would spoil it for other jobs.
func (c *Cache) hasOtherSize(ctx context.Context, file *os.File, d spec.Data, size int64) bool {
	other := d
	other.Bytes = uint64(size)
	if other.Bytes == d.Bytes || other.Parts() != d.Parts() {
		return false
	}
	found, err := c.hashParts(ctx, file, other)
	return err == nil && found.IsOf(other)
}

// A diskFile takes any failed write for a lack of room.
type diskFile struct {
	*os.File
	writeAt func(file *os.File, part []byte, offset int64) (int, error)
}

func (f diskFile) WriteAt(data []byte, offset int64) (int, error) {
	wrote, err := f.writeAt(f.File, data, offset)
	if err != nil {
		err = fmt.Errorf("%w: %w", ErrDiskFull, err)
	}
	return wrote, err
}

func (c *Cache) complete(ctx context.Context, file *os.File, d spec.Data, held pack.Index, get Get) error {
	to := diskFile{file, c.writeAt}
	if to.writeAt == nil {
		to.writeAt = (*os.File).WriteAt
	}
	err := Download(ctx, d, held, get, func(offset, _ int64, fill func(Place, int64) error) error { return fill(to, offset) })
	if err != nil {
		return err
	}
	// Windows cannot change the size of a file that is in use, even to what it is.
	if info, err := file.Stat(); err != nil || info.Size() == int64(d.Bytes) {
		return err
	}
	return file.Truncate(int64(d.Bytes))
}
