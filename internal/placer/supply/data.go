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
	leastDataBytes, mostDataBytes = 32 * spec.DataPartBytes, 2 * spec.MaxDataBytes
	// dataKeptFor is about how long a part outlasts its last reader.
	dataKeptFor = time.Minute
)

// A dataCache holds the parts of functions' data that machines are fetching.
type dataCache struct {
	reading singleflight.Group

	mu    sync.Mutex
	parts map[string]*keptPart
	bytes int64
}

type keptPart struct {
	bytes  []byte
	usedAt time.Time
}

// Data returns a part of a job's data or its index, checked against its hash. The caller must not change it.
func (s *Supply) Data(ctx context.Context, kind pack.Kind, job ident.Job, hash ident.Hash) ([]byte, error) {
	key := kind.Key(job, hash)
	if part := s.data.get(key); part != nil {
		return part, nil
	}
	select {
	case <-ctx.Done():
		return nil, errLeft
	case read := <-s.data.reading.DoChan(key, func() (any, error) { return s.readData(kind, job, hash) }):
		return read.Val.([]byte), read.Err
	}
}

func (s *Supply) readData(kind pack.Kind, job ident.Job, hash ident.Hash) (part []byte, err error) {
	key := kind.Key(job, hash)
	err = s.dataReads.run(s.ctx, func(ctx context.Context) (err error) {
		if part, err = kind.Read(ctx, s.store, job, hash); err == nil && sha256.Sum256(part) != hash {
			err = errors.New("it is damaged: restore it from a backup, or cancel the job and rerun it")
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("blob %s: %w", key, err)
	}
	part = bytes.Clone(part) // without the room that reading left
	s.data.keep(key, part, min(max(s.cache.limit/dataShare, leastDataBytes), mostDataBytes))
	return part, nil
}

func (c *dataCache) get(key string) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	if kept := c.parts[key]; kept != nil {
		kept.usedAt = time.Now()
		return kept.bytes
	}
	return nil
}

func (c *dataCache) keep(key string, part []byte, limit int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.parts == nil {
		c.parts = map[string]*keptPart{}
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

func (c *dataCache) drop(key string) {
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

// checkIndexed admits only the parts that the job's one index lists, which bounds them.
func (u *uploads) checkIndexed(ctx context.Context, t target) error {
	var hash ident.Hash
	if err := u.store.ReadAt(ctx, slotKey(t.job, pack.DataIndexes, 0), hash[:], 0); errors.Is(err, blob.ErrNotFound) {
		return errNotInIndex
	} else if err != nil {
		return err
	}
	index, err := pack.DataIndexes.Read(ctx, u.store, t.job, hash)
	if errors.Is(err, blob.ErrNotFound) || err == nil && !slices.Contains(pack.DecodeIndex(index), t.hash) {
		return errNotInIndex
	}
	return err
}

// findPart answers with a part's hash if the store has it, so that an upload that broke off can skip it.
func (u *uploads) findPart(w http.ResponseWriter, r *http.Request, t target) (int, error) {
	if err := t.hash.UnmarshalText([]byte(r.PathValue("name"))); err != nil {
		return http.StatusBadRequest, err
	}
	ctx, cancel := context.WithTimeout(r.Context(), storeTimeout)
	defer cancel()
	if _, err := u.store.Stat(ctx, t.key()); errors.Is(err, blob.ErrNotFound) {
		return http.StatusNotFound, blob.ErrNotFound
	} else if err != nil {
		return u.storeFailed(t, err)
	}
	_, _ = fmt.Fprint(w, t.hash) // A customer who has left will ask again.
	return http.StatusOK, nil
}
