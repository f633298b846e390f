package supply

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	tendEvery = 250 * time.Millisecond
	// A job that has gone unread for so many tendings is let go. That also frees a deleted job's files.
	idleJob = int64(time.Minute / tendEvery)
	// So is a pack: soon if it is mapped, since a folder's placers see only some of the deliveries, and late if it would have to be read again.
	idleMapping, idleCopy = idleJob / 2, 5 * idleJob
	// A pack that was read within inDemand makes way for no other: the two would only displace each other.
	inDemand = int64(2 * time.Second / tendEvery)
	// A cache that holds no more than this keeps its packs whole, since a retry's record would cost a request to the store.
	spareParts, mostSpare = 32, 96 << 20
	// maxHeld keeps well under Linux's default of 65,530 mappings a process. A mapping holds no file open.
	maxHeld = 30_000
)

// A cache bounds the memory of the shelves.
type cache struct {
	limit int64
	// mustYield tells when the cache must not grow, since the machine is short of memory.
	mustYield func() bool
	// tendings is the cache's clock.
	tendings atomic.Int64
	// bytes includes the loads that are under way.
	bytes atomic.Int64

	mu   sync.Mutex
	held map[*shelf]struct{}
}

// room is the limit, or less while the machine is short of memory.
func (c *cache) room() int64 {
	if c.mustYield() {
		return min(c.limit, c.bytes.Load())
	}
	return c.limit
}

// reserve takes so many bytes if the cache then stays within limit. To that end it may drop what has gone unread for longest.
func (c *cache) reserve(size, limit int64, displace bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.bytes.Load()+size > limit || len(c.held) >= maxHeld {
		if !displace || size > limit || len(c.held) == 0 {
			return false
		}
		oldest := slices.MinFunc(slices.Collect(maps.Keys(c.held)), func(a, b *shelf) int {
			return cmp.Or(cmp.Compare(a.usedAt.Load(), b.usedAt.Load()), a.number-b.number)
		})
		if c.tendings.Load()-oldest.usedAt.Load() < inDemand {
			return false
		}
		c.dropLocked(oldest)
	}
	c.bytes.Add(size)
	return true
}

// keep shelves a copy of one group's entry for its next reader, if there is room.
func (c *cache) keep(f *shelf, group uint32, entry []byte) {
	if !c.reserve(int64(len(entry)), c.room(), false) {
		return
	}
	entry = bytes.Clone(entry)
	c.mu.Lock()
	defer c.mu.Unlock()
	if !f.add(group, entry) {
		c.bytes.Add(-int64(len(entry)))
	}
	c.enterLocked(f)
}

// hold shelves a pack for which room is reserved.
func (c *cache) hold(f *shelf, data []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.bytes.Add(-int64(f.replace(data)))
	c.enterLocked(f)
}

func (c *cache) enterLocked(f *shelf) {
	f.usedAt.Store(c.tendings.Load())
	c.held[f] = struct{}{}
	if f.input.retired.Load() {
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
	idlePack := idleCopy
	if s.folder != nil {
		idlePack = idleMapping
	}
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-ticker.C:
		}
		s.data.dropUnused()
		now := s.cache.tendings.Add(1)
		for _, f := range s.cache.shelves() {
			freed, empty, err := f.thin(s.folder == nil && s.cache.bytes.Load() < s.spareBytes())
			s.cache.bytes.Add(-int64(freed))
			if empty || err != nil || now-f.usedAt.Load() > idlePack {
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
