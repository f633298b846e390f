package supply

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"capline/internal/base/blob"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
	"capline/internal/proto/spec"
)

const (
	// Parts of data may take as much as one dataShare of the limit on packs, beside them, within these bounds.
	dataShare                     = 4
	leastDataBytes, mostDataBytes = 32 * spec.DataPartBytes, 8 << 30
	// dataKeptFor is about how long a part outlasts its last reader.
	dataKeptFor = time.Minute
)

// A dataCache holds the parts of functions' data that machines are fetching, by their hashes, whichever jobs they are for.
type dataCache struct {
	reading singleflight.Group

	mu    sync.Mutex
	parts map[ident.Hash]*keptPart
	bytes int64
}

type keptPart struct {
	bytes  []byte
	usedAt time.Time
}

// Data returns a part of a job's data or its index, checked against its hash. The caller must not change it.
func (s *Supply) Data(ctx context.Context, kind pack.Kind, job ident.Job, hash ident.Hash) ([]byte, error) {
	if part := s.data.get(hash); part != nil {
		return part, nil
	}
	select {
	case <-ctx.Done():
		return nil, errLeft
	case read := <-s.data.reading.DoChan(kind.Key(job, hash), func() (any, error) { return s.readData(kind, job, hash) }):
		return read.Val.([]byte), read.Err
	}
}

func (s *Supply) readData(kind pack.Kind, job ident.Job, hash ident.Hash) (part []byte, err error) {
	home := pack.DataHome{Job: job}
	err = s.dataReads.run(s.ctx, func(ctx context.Context) (err error) {
		if home, err = pack.FindData(ctx, s.store, job); err != nil {
			return err
		}
		part, err = home.ReadAndNote(ctx, s.store, kind, hash)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("blob %s: %w", home.Key(kind, hash), err)
	}
	part = bytes.Clone(part) // without the room that reading left
	s.data.keep(hash, part, min(max(s.cache.limit/dataShare, leastDataBytes), mostDataBytes))
	return part, nil
}

func (c *dataCache) get(key ident.Hash) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	if kept := c.parts[key]; kept != nil {
		kept.usedAt = time.Now()
		return kept.bytes
	}
	return nil
}

func (c *dataCache) keep(key ident.Hash, part []byte, limit int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.parts == nil {
		c.parts = map[ident.Hash]*keptPart{}
	}
	c.drop(key)
	// A map's order is random, which suits readers who go through more than fits.
	for other := range c.parts {
		if c.bytes+int64(len(part)) > limit {
			c.drop(other)
		}
	}
	c.parts[key], c.bytes = &keptPart{part, time.Now()}, c.bytes+int64(len(part))
}

func (c *dataCache) drop(key ident.Hash) {
	if kept := c.parts[key]; kept != nil {
		c.bytes -= int64(len(kept.bytes))
		delete(c.parts, key)
	}
}

func (c *dataCache) dropUnused() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for key, kept := range c.parts {
		if time.Since(kept.usedAt) > dataKeptFor {
			c.drop(key)
		}
	}
}

var (
	errNotInIndex = fmt.Errorf("%w: its index of data does not list this part", errNoSlot)
	errIndexLost  = errors.New("the job has sent no index of its data, or the blob store has lost that index")
)

// storedIndex returns the job's one index, its hash, and the home of its data.
func (u *uploads) storedIndex(ctx context.Context, job ident.Job) (pack.DataHome, ident.Hash, pack.Index, error) {
	home, err := pack.FindData(ctx, u.store, job)
	hash := home.Copy.Index
	if err == nil && !home.IsShared() {
		err = u.store.ReadAt(ctx, pack.DataIndexes.SlotKey(job, 0), hash[:], 0)
	}
	if err != nil {
		return home, hash, nil, err
	}
	index, err := home.Read(ctx, u.store, pack.DataIndexes, hash)
	if errors.Is(err, pack.ErrDamagedData) {
		err = blob.ErrNotFound
	}
	return home, hash, pack.DecodeIndex(index), err
}

// putData stores an index or a part.
func (u *uploads) putData(ctx context.Context, t target, content []byte) error {
	home, err := u.admitData(ctx, t, content)
	if err != nil {
		return err
	}
	err = home.Store(ctx, u.store, t.kind, t.hash, func(key string) (ident.Hash, error) { return u.create(ctx, key, t.hash, content) })
	if errors.Is(err, pack.ErrDamagedData) {
		return fmt.Errorf("blobs %s*: %w", home.Key(t.kind, t.hash), errDamagedCopy)
	}
	return err
}

// admitData admits only the parts that the job's one index lists, which bounds them, and keeps all else out of a shared copy.
// Data of one part stays with its job, since sharing it would take more requests than it saves. An open job's data stays where it is.
func (u *uploads) admitData(ctx context.Context, t target, content []byte) (pack.DataHome, error) {
	if t.kind == pack.DataParts {
		home, _, index, err := u.storedIndex(ctx, t.job)
		if errors.Is(err, blob.ErrNotFound) {
			err = errIndexLost
		} else if err == nil && !slices.Contains(index, t.hash) {
			err = errNotInIndex
		}
		return home, err
	}
	if err := u.takeSlot(ctx, t); err != nil || len(pack.DecodeIndex(content)) <= 1 {
		return pack.DataHome{Job: t.job}, err
	} else if t.isOpen() {
		return pack.FindData(ctx, u.store, t.job)
	}
	return pack.JoinCopy(ctx, u.store, t.job, t.hash)
}

// checkOwnIndex returns blob.ErrNotFound unless the target is the index that its job has uploaded before.
func (u *uploads) checkOwnIndex(ctx context.Context, t target) error {
	var holder ident.Hash
	if err := u.store.ReadAt(ctx, pack.DataIndexes.SlotKey(t.job, 0), holder[:], 0); err != nil || holder == t.hash {
		return err
	}
	return blob.ErrNotFound
}

// checkPart returns blob.ErrNotFound unless the store has a part, and it is sound.
func (u *uploads) checkPart(ctx context.Context, home pack.DataHome, hash ident.Hash) error {
	key, err := home.CurrentKey(ctx, u.store, hash)
	if err != nil {
		return err
	}
	if stored, err := u.hashOf(ctx, key); err != nil || stored == hash {
		return err
	}
	return blob.ErrNotFound
}

// checkStored returns blob.ErrNotFound unless the store has a part or, if the target is the index, every part.
// Of those it reads only the last, whose size the index does not tell.
func (u *uploads) checkStored(ctx context.Context, t target) error {
	if t.kind == pack.DataParts {
		home, err := pack.FindData(ctx, u.store, t.job)
		if err != nil {
			return err
		}
		return u.checkPart(ctx, home, t.hash)
	}
	home, hash, index, err := u.storedIndex(ctx, t.job)
	if err != nil || hash != t.hash || len(index) == 0 {
		return cmp.Or(err, blob.ErrNotFound)
	}
	last := len(index) - 1
	sizes, err := home.Sizes(ctx, u.store, index[:last])
	if err != nil || slices.ContainsFunc(sizes, func(size int64) bool { return size != spec.DataPartBytes }) {
		return cmp.Or(err, blob.ErrNotFound)
	}
	return u.checkPart(ctx, home, index[last])
}

// findData answers with the hash if checkStored passes, so that an upload can skip what the store has.
func (u *uploads) findData(w http.ResponseWriter, r *http.Request, t target) (int, error) {
	if err := t.hash.UnmarshalText([]byte(r.PathValue("name"))); err != nil {
		return http.StatusBadRequest, err
	}
	ctx, done := NewPatient(w, r).atStore()
	err := u.checkStored(ctx, t)
	done()
	if errors.Is(err, blob.ErrNotFound) {
		return http.StatusNotFound, blob.ErrNotFound
	} else if err != nil {
		return u.storeFailed(t, err)
	}
	_, _ = fmt.Fprint(w, t.hash) // A customer who has left will ask again.
	return http.StatusOK, nil
}
