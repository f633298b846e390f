package blob

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"syscall"

	"capline/internal/base/headway"
	"capline/internal/base/safefile"
)

// folder keeps each blob in a file named by its key.
type folder struct {
	root string
	// found is set once the root is known to have been there. It is then never made again: a write that was under way
	// when the store was moved would leave a folder in its place.
	found *atomic.Bool
	// readOnly keeps reads from mending what they find.
	readOnly bool
	mount    *mount
}

func openFolder(path string) (Store, error) { return newFolder(path, false) }

func newFolder(path string, readOnly bool) (Store, error) {
	root, err := filepath.Abs(path)
	if err != nil {
		return nil, fmt.Errorf("opening the blob folder: %w", err)
	}
	f := folder{root, new(atomic.Bool), readOnly, newMount(root)}
	_, err = os.Stat(root)
	f.found.Store(err == nil)
	if !readOnly {
		f.sweepStaging()
	}
	return f, nil
}

func (f folder) file(key string) string { return filepath.Join(f.root, filepath.FromSlash(key)) }

func (f folder) staging() (string, error) {
	if !f.found.Load() {
		if err := makeFolderDurably(f.root); err != nil {
			return "", err
		}
		f.found.Store(true)
	}
	return f.file(stagingName), f.makeInside(f.file(stagingName))
}

// makeInside makes a folder and its missing parents, and fails if the root is missing.
func (f folder) makeInside(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || path == f.root {
		return err
	}
	if err := f.makeInside(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

func (f folder) Put(ctx context.Context, key string, r io.Reader, size int64) error {
	return f.write(ctx, key, r, size, os.Rename)
}

// Create links the blob to its name, which unlike a rename never replaces a file. One that is there is synced
// all the same, since its own writer may not have done that yet.
func (f folder) Create(ctx context.Context, key string, data []byte) error {
	var exists error
	err := f.write(ctx, key, bytes.NewReader(data), int64(len(data)), func(staged, path string) error {
		if err := os.Link(staged, path); errors.Is(err, fs.ErrExist) {
			exists = ErrExists
		} else if err != nil {
			return err
		}
		return os.RemoveAll(staged)
	})
	return cmp.Or(err, blobError(key, exists))
}

func (f folder) write(ctx context.Context, key string, r io.Reader, size int64, move func(staged, path string) error) error {
	if err := checkKey(key); err != nil {
		return err
	}
	source, err := newUpload(ctx, r, size)
	if err != nil {
		return blobError(key, err)
	}
	leave, err := f.mount.enter(ctx)
	if err != nil {
		return blobError(key, err)
	}
	defer leave()
	staging, err := f.staging()
	if err != nil {
		return blobError(key, err)
	}
	staged, err := os.CreateTemp(staging, stagedName(key+keyEnd))
	if err != nil {
		return blobError(key, err)
	}
	if _, err = safefile.CopySteadily(staged, staged.Sync, source); err == nil {
		err = staged.Sync()
	}
	if err = errors.Join(err, staged.Close()); err == nil {
		err = f.publish(staged.Name(), f.file(key), move)
	}
	if err != nil {
		_ = os.Remove(staged.Name()) // Otherwise sweepStaging will.
	}
	return blobError(key, err)
}

// publish syncs every folder above the blob, not just those it creates: a
// concurrent Put may have made one and not yet synced it.
func (f folder) publish(staged, path string, move func(staged, path string) error) error {
	if err := f.makeInside(filepath.Dir(path)); err != nil {
		return err
	}
	if err := move(staged, path); err != nil {
		return err
	}
	for path != f.root {
		path = filepath.Dir(path)
		if err := syncFolder(path); err != nil {
			return err
		}
	}
	return nil
}

func (f folder) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	file, err := f.open(ctx, key)
	if err != nil {
		return nil, err
	}
	return headway.Reader(ctx, file), nil
}

func (f folder) open(ctx context.Context, key string) (*os.File, error) {
	leave, err := f.mount.enter(ctx)
	if err != nil {
		return nil, err
	}
	defer leave()
	if _, err := f.Stat(ctx, key); err != nil {
		return nil, err
	}
	file, err := os.Open(f.file(key))
	return file, fileError(key, err)
}

func (f folder) ReadAt(ctx context.Context, key string, p []byte, off int64) error {
	if off < 0 {
		return blobError(key, ErrRange)
	}
	file, err := f.open(ctx, key)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	if _, err = file.ReadAt(p, off); errors.Is(err, io.EOF) {
		err = ErrRange
	}
	return blobError(key, err)
}

func (f folder) Stat(ctx context.Context, key string) (Info, error) {
	if err := checkKey(key); err != nil {
		return Info{}, err
	}
	leave, err := f.mount.enter(ctx)
	if err != nil {
		return Info{}, err
	}
	defer leave()
	info, err := f.stat(key)
	headway.Note(ctx)
	if err != nil {
		return Info{}, fileError(key, err)
	}
	f.found.Store(true)
	if info.IsDir() {
		return Info{}, blobError(key, ErrNotFound)
	}
	return Info{key, info.Size()}, nil
}

func (f folder) Path(key string) (string, error) {
	if _, err := f.Stat(context.Background(), key); err != nil {
		return "", err
	}
	return f.file(key), nil
}

func (f folder) Delete(ctx context.Context, key string) error {
	if err := checkKey(key); err != nil {
		return err
	}
	leave, err := f.mount.enter(ctx)
	if err != nil {
		return err
	}
	defer leave()
	err = f.unstage(key + keyEnd)
	if err == nil {
		_, err = f.Stat(ctx, key)
	}
	if err == nil {
		err = fileError(key, removeDurably(f.file(key)))
	}
	if errors.Is(err, ErrNotFound) {
		return nil
	}
	return err
}

func (f folder) DeletePrefix(ctx context.Context, prefix string) error {
	prefix, err := folderOf(prefix)
	if err != nil {
		return err
	}
	leave, err := f.mount.enter(ctx)
	if err != nil {
		return err
	}
	defer leave()
	if err := f.unstage(prefix); err != nil {
		return err
	}
	info, err := f.stat(prefix)
	if err == nil && info.IsDir() {
		err = removeDurably(f.file(prefix))
	}
	if isAbsent(err) {
		return nil
	}
	return blobError(prefix, err)
}

func (f folder) List(ctx context.Context, prefix string) iter.Seq2[Info, error] {
	return func(yield func(Info, error) bool) {
		start, err := folderOf(prefix)
		if err != nil && prefix != "" {
			yield(Info{}, err)
			return
		}
		f.walk(ctx, start, yield)
	}
}

// walk yields the blobs under prefix, and reports whether to go on. Blobs
// deleted meanwhile, and files that no key names, are passed over.
func (f folder) walk(ctx context.Context, prefix string, yield func(Info, error) bool) bool {
	entries, err := f.entries(ctx, prefix)
	if err != nil && !isAbsent(err) {
		yield(Info{}, blobError(prefix, err))
		return false
	}
	for _, entry := range entries {
		key := prefix + entry.Name()
		switch {
		case checkKey(key) != nil:
		case entry.IsDir():
			if !f.walk(ctx, key+"/", yield) {
				return false
			}
		default:
			info, err := f.Stat(ctx, key)
			if !errors.Is(err, ErrNotFound) && (!yield(info, err) || err != nil) {
				return false
			}
		}
	}
	return true
}

func (f folder) entries(ctx context.Context, prefix string) ([]fs.DirEntry, error) {
	leave, err := f.mount.enter(ctx)
	if err != nil {
		return nil, err
	}
	defer leave()
	return f.readDir(prefix)
}

func isAbsent(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}

func fileError(key string, err error) error {
	if isAbsent(err) {
		err = ErrNotFound
	}
	return blobError(key, err)
}

func removeDurably(path string) error {
	if err := os.RemoveAll(path); err != nil {
		return err
	}
	return syncFolder(filepath.Dir(path))
}

func makeFolderDurably(path string) error {
	parent := filepath.Dir(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	if err := makeFolderDurably(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return syncFolder(parent)
}

// syncFolder makes a folder's entries durable. Windows has no such call.
func syncFolder(path string) error {
	if runtime.GOOS == "windows" {
		return nil
	}
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
