package supply

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	tendEvery = 250 * time.Millisecond
	// A pack, and then a job, that has gone unread for so many tendings is let go. That also frees a deleted job's files.
	idlePack = int64(30 * time.Second / tendEvery)
	idleJob  = 2 * idlePack
	// maxHeld keeps well under Linux's default of 65,530 mappings a process. A mapping holds no file open.
	maxHeld = 30_000
)

// A cache bounds the memory of the shelves.
type cache struct {
	limit int64
	// mustYield tells when the cache must not grow, since the machine is short of memory.
	mustYield func() bool
	// bytes includes the loads that are under way.
	bytes atomic.Int64

	mu   sync.Mutex
	held map[*shelf]struct{}
}

// reserve finds room for a pack, at the cost of those that have gone unread for longest.
func (c *cache) reserve(size int64) bool {
	limit := c.limit
	if c.mustYield() {
		limit = min(limit, c.bytes.Load())
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.bytes.Load()+size > limit || len(c.held) >= maxHeld {
		if size > limit || len(c.held) == 0 {
			return false
		}
		c.dropLocked(slices.MinFunc(slices.Collect(maps.Keys(c.held)), func(a, b *shelf) int {
			return cmp.Or(cmp.Compare(a.usedAt.Load(), b.usedAt.Load()), a.number-b.number)
		}))
	}
	c.bytes.Add(size)
	return true
}

// hold shelves a pack for which room is reserved.
func (c *cache) hold(f *shelf, data []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.bytes.Add(-int64(f.replace(data)))
	if c.held[f] = struct{}{}; f.input.retired.Load() {
		c.dropLocked(f)
	}
}

func (c *cache) drop(f *shelf) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.dropLocked(f)
}

func (c *cache) dropLocked(f *shelf) {
	delete(c.held, f)
	c.bytes.Add(-int64(f.replace(nil)))
}

func (c *cache) shelves() []*shelf {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Collect(maps.Keys(c.held))
}

// tend frees what the window has passed.
func (s *Supply) tend() {
	ticker := time.NewTicker(tendEvery)
	defer ticker.Stop()
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-ticker.C:
		}
		now := s.tendings.Add(1)
		for _, f := range s.cache.shelves() {
			freed, allSpent, err := f.thin()
			if s.cache.bytes.Add(-int64(freed)); allSpent || err != nil || now-f.usedAt.Load() > idlePack {
				s.cache.drop(f)
			}
		}
		for _, in := range *s.inputs.Load() {
			if in.awaited.Load() > 0 {
				in.usedAt.Store(now)
			} else if now-in.usedAt.Load() > idleJob {
				s.retire(in)
			}
		}
	}
}
