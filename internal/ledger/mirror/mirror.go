// Package mirror copies jobs' shared data from the blob store to a folder, for any HTTPS server to serve.
package mirror

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"capline/internal/base/blob"
	"capline/internal/base/safefile"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
)

const blobsAtOnce = 8

// Filled says what Fill did. Files and Removed count jobs' files of data, and not their parts.
type Filled struct {
	Files       int   `json:"files"`
	CopiedBytes int64 `json:"copied_bytes"`
	Removed     int   `json:"removed"`
}

// Fill gives a folder the data that jobs use, and removes that which none does. It goes on past a blob that fails.
// It touches only subfolders that are named by a hash.
func Fill(ctx context.Context, store blob.Store, dir string) (done Filled, failures error) {
	if err := makeOpen(dir); err != nil {
		return done, err
	}
	used := map[ident.Hash]bool{}
	for shared, err := range pack.Copies(ctx, store) {
		if err != nil {
			return done, err
		}
		copied, err := fillOne(ctx, store, shared, dir)
		used[shared.Index], failures = true, errors.Join(failures, err)
		done.Files, done.CopiedBytes = len(used), done.CopiedBytes+copied
	}
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		var index ident.Hash
		if entry.IsDir() && index.UnmarshalText([]byte(entry.Name())) == nil && !used[index] {
			failures = errors.Join(failures, os.RemoveAll(filepath.Join(dir, entry.Name())))
			done.Removed++
		}
	}
	return done, errors.Join(failures, err)
}

// openFolder lets in a web server, which runs as another user.
const openFolder = 0o755

// makeOpen makes a folder and its missing parents, whatever the umask. Those that the operator made stay as they are.
func makeOpen(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) || filepath.Dir(dir) == dir {
		return err
	}
	return cmp.Or(makeOpen(filepath.Dir(dir)), os.MkdirAll(dir, openFolder), os.Chmod(dir, openFolder))
}

func fillOne(ctx context.Context, store blob.Store, shared pack.Copy, dir string) (bytes int64, failure error) {
	own := filepath.Join(dir, shared.Index.String())
	if err := cmp.Or(makeOpen(own), os.Chmod(own, openFolder)); err != nil {
		return 0, err
	}
	// A file that was found right bears the start of that day. So it is read again after any write, and daily, but not at every run.
	today := time.Now().Truncate(24 * time.Hour)
	var copied atomic.Int64
	var copying errgroup.Group
	copying.SetLimit(blobsAtOnce)
	for info, err := range store.List(ctx, shared.Folder()) {
		var hash ident.Hash
		if failure = err; err != nil || hash.UnmarshalText([]byte(path.Base(info.Key))) != nil {
			continue
		}
		file := filepath.Join(dir, pack.MirrorPath(shared.Index, hash))
		there, err := os.Stat(file)
		present := err == nil && there.Size() == info.Size && there.Mode()&0o004 != 0
		if present && there.ModTime().Equal(today) {
			continue
		}
		copying.Go(func() error {
			if content, _ := os.ReadFile(file); present && sha256.Sum256(content) == hash {
				return os.Chtimes(file, time.Time{}, today)
			}
			content, err := pack.DataHome{Copy: shared}.Read(ctx, store, pack.DataParts, hash)
			if err == nil {
				err = safefile.Write(file, content)
			}
			if err != nil {
				return fmt.Errorf("blob %s: %w", info.Key, err)
			}
			copied.Add(info.Size)
			return cmp.Or(os.Chmod(file, 0o644), os.Chtimes(file, time.Time{}, today)) // A web server runs as another user.
		})
	}
	failure = errors.Join(failure, copying.Wait())
	return copied.Load(), failure
}
