package main

import (
	"container/list"
	"context"
	"io"
	"sync"

	"capline/internal/base/blob"
	"capline/internal/base/codec"
	"capline/internal/proto/pack"
)

// lru is the design that lost: a miss reads the whole pack, and pushes out the packs used longest ago.
type lru struct {
	store blob.Store
	limit int64

	mu      sync.Mutex
	bytes   int64
	recency list.List
	packs   map[string]*list.Element
}

type cachedPack struct {
	key  string
	size int64
	// read returns the pack, and goes to the store for the first caller only.
	read func() ([]byte, error)
}

func newLRU(store blob.Store, limit int64) *lru {
	return &lru{store: store, limit: limit, packs: map[string]*list.Element{}}
}

func (c *lru) appendRecord(ctx context.Context, dst []byte, j *storedJob, group uint32) ([]byte, error) {
	layout, key := j.packOf(group)
	data, err := c.touch(ctx, key, int64(layout.Size)).read()
	if err != nil {
		return nil, err
	}
	var entry pack.Range
	if entry, err = layout.Entry(layout.Offsets(group).Of(data)); err != nil {
		return nil, err
	}
	record, err := layout.Record(group, entry.Of(data))
	return codec.AppendBytes(dst, record), err
}

func (c *lru) touch(ctx context.Context, key string, size int64) *cachedPack {
	c.mu.Lock()
	defer c.mu.Unlock()
	if element := c.packs[key]; element != nil {
		c.recency.MoveToFront(element)
		return element.Value.(*cachedPack)
	}
	fresh := &cachedPack{key, size, sync.OnceValues(func() ([]byte, error) {
		body, err := c.store.Get(ctx, key)
		if err != nil {
			return nil, err
		}
		defer func() { _ = body.Close() }()
		data := make([]byte, size)
		_, err = io.ReadFull(body, data)
		return data, err
	})}
	c.packs[key] = c.recency.PushFront(fresh)
	for c.bytes += size; c.bytes > c.limit; {
		oldest := c.recency.Remove(c.recency.Back()).(*cachedPack)
		delete(c.packs, oldest.key)
		c.bytes -= oldest.size
	}
	return fresh
}

func (c *lru) close() {}
