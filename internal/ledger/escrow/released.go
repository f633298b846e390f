package escrow

import (
	"bufio"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"

	"capline/internal/base/safefile"
)

// Only its holders hear of a copy, so those who survive them cannot tell that a blob has none. But every ledger hears of a release.
// Each notes that on its disk, and one such note shows that the ledgers which are away have nothing to wait for.
// A note that is lost costs only that answer, so none is synced. One that a later write of the blob makes untrue is struck out.

const (
	// recall asks whether a blob's copies were released.
	recall verb = "recall"
	// reopen says that it has some again.
	reopen verb = "reopen"
)

// A note is the start of a key's hash, so it names no job that has been deleted.
type note [16]byte

func noteOf(key string) note {
	sum := sha256.Sum256([]byte(key))
	return note(sum[:])
}

// releases are one ledger's notes. Those of bulk have a file of their own, since they are many and their keys are never written again.
type releases struct {
	// dir is empty for a ledger that keeps none.
	dir  string
	bulk scope
	mu   sync.Mutex
}

func (r *releases) path(bulk bool) string {
	if bulk {
		return filepath.Join(r.dir, "bulk")
	}
	return filepath.Join(r.dir, "others")
}

func (r *releases) isBulk(key string) bool { return r.bulk != "" && r.bulk.has(key) }

func (r *releases) add(key string) error {
	if r.dir == "" {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if err := safefile.MkdirAll(r.dir); err != nil {
		return err
	}
	file, err := os.OpenFile(r.path(r.isBulk(key)), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	end, err := file.Seek(0, io.SeekEnd)
	if added := noteOf(key); err == nil {
		_, err = file.WriteAt(added[:], end-end%int64(len(added))) // A crash may have left a part of one.
	}
	return errors.Join(err, file.Close())
}

// find returns where one file has notes of some keys. What cannot be read counts as not noted.
func (r *releases) find(bulk bool, keys ...string) map[string][]int64 {
	if r.dir == "" || len(keys) == 0 {
		return nil
	}
	file, err := os.Open(r.path(bulk))
	if err != nil {
		return nil
	}
	defer func() { _ = file.Close() }() // It was only read.
	wanted, found := map[note]string{}, map[string][]int64{}
	for _, key := range keys {
		wanted[noteOf(key)] = key
	}
	var next note
	for at, from := int64(0), bufio.NewReader(file); ; at += int64(len(next)) {
		if _, err := io.ReadFull(from, next[:]); err != nil {
			return found
		}
		if key, is := wanted[next]; is {
			found[key] = append(found[key], at)
		}
	}
}

func (r *releases) has(key string) bool { return len(r.find(r.isBulk(key), key)) > 0 }

// strike removes a key's notes, or failing that all that share their file.
func (r *releases) strike(key string) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	places := r.find(false, key)[key]
	if len(places) == 0 {
		return nil
	}
	file, err := os.OpenFile(r.path(false), os.O_WRONLY, 0)
	if err == nil {
		for _, at := range places {
			_, failure := file.WriteAt(new(note)[:], at)
			err = errors.Join(err, failure)
		}
		err = errors.Join(err, file.Sync(), file.Close())
	}
	if err != nil {
		return os.Remove(r.path(false))
	}
	return nil
}

// heed keeps the notes as a question says, and reports whether they show that the blob which it recalls has no copy.
func (s *Store) heed(q question) (released bool) {
	var err error
	switch key := string(q.Scope); {
	case q.Scope.isFolder():
	case q.Verb == release:
		err = s.releases.add(key)
	case q.Verb == reopen:
		err = s.releases.strike(key)
	case q.Verb == recall:
		return s.releases.has(key)
	}
	if err != nil {
		s.config.Logger.Debug("cannot note the release of a copy", "error", err) // The status names a disk that fails.
	}
	return false
}

// reopen tells every ledger of those of some blobs that have copies again after a release. The writer does that, and then each holder.
func (s *Store) reopen(ctx context.Context, keys ...string) {
	for key := range s.releases.find(false, keys...) {
		s.ask(ctx, reopen, scope(key))
	}
}
