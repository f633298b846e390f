package supply

import (
	"bytes"
	"context"
	"crypto/sha256"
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
		if part, err = home.Read(ctx, s.store, kind, hash); err == nil && sha256.Sum256(part) != hash {
			err = errors.New("it is damaged: restore it from a backup, or remove it and have a job with this data submitted again")
		}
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

var errNotInIndex = fmt.Errorf("%w: its index of data does not list this part, or the blob store has lost that index", errNoSlot)

// storedIndex returns the job's one index, and the home of its data.
func (u *uploads) storedIndex(ctx context.Context, job ident.Job) (pack.DataHome, pack.Index, error) {
	home, err := pack.FindData(ctx, u.store, job)
	hash := home.Copy.Index
	if err == nil && !home.IsShared() {
		err = u.store.ReadAt(ctx, slotKey(job, pack.DataIndexes, 0), hash[:], 0)
	}
	if err != nil {
		return home, nil, err
	}
	index, err := home.Read(ctx, u.store, pack.DataIndexes, hash)
	return home, pack.DecodeIndex(index), err
}

// placePart admits only the parts that the job's one index lists, which bounds them, and keeps all else out of a shared copy.
func (u *uploads) placePart(ctx context.Context, t target) (key string, _ error) {
	home, index, err := u.storedIndex(ctx, t.job)
	if errors.Is(err, blob.ErrNotFound) || err == nil && !slices.Contains(index, t.hash) {
		return "", errNotInIndex
	}
	return home.Key(t.kind, t.hash), err
}

// checkStored returns blob.ErrNotFound unless the store has a part or, if the target is the index, every part.
func (u *uploads) checkStored(ctx context.Context, t target) error {
	if t.kind == pack.DataParts {
		home, err := pack.FindData(ctx, u.store, t.job)
		if err == nil {
			_, err = u.store.Stat(ctx, home.Key(t.kind, t.hash))
		}
		return err
	}
	home, index, err := u.storedIndex(ctx, t.job)
	if err != nil {
		return err
	}
	sizes, err := home.Sizes(ctx, u.store, index)
	if sha256.Sum256(index.Encode()) != t.hash || slices.Contains(sizes, 0) {
		return blob.ErrNotFound
	}
	return err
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
