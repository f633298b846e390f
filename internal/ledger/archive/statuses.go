package archive

import (
	"sync"

	"capline/internal/proto/job"
)

const (
	// briefStatusBytes is about what a status without findings takes, and leastStatusBytes has room for 10,000 of those.
	briefStatusBytes = 800
	leastStatusBytes = 10_000 * briefStatusBytes
)

// A statusCache keeps statuses, with their findings, for longer than their archives, so that each is loaded only once after a merge.
type statusCache struct {
	mu    sync.Mutex
	room  int64
	byKey map[string]cachedStatus
}

type cachedStatus struct {
	status job.Status
	merges int
	size   int64
}

func newStatusCache(bytes int64) *statusCache {
	return &statusCache{room: bytes, byKey: map[string]cachedStatus{}}
}

// get returns a status, if it is known after at least so many merges. Callers share it, and must not change it.
func (c *statusCache) get(key string, merges int) (job.Status, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	cached, known := c.byKey[key]
	return cached.status, known && cached.merges >= merges
}

// put makes room in no order: a list goes through all jobs in turn, so dropping the oldest would drop each just before its use.
func (c *statusCache) put(key string, merges int, status job.Status) {
	numbers := len(status.Dependent) + len(status.Disputed)
	for _, o := range status.Overruns {
		numbers += 16 + len(o.Enrollments) + len(o.Groups)
	}
	size := briefStatusBytes + 4*int64(numbers)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.drop(key)
	for other := range c.byKey {
		if c.room >= size {
			break
		}
		c.drop(other)
	}
	c.byKey[key], c.room = cachedStatus{status, merges, size}, c.room-size
}

func (c *statusCache) drop(key string) {
	c.room += c.byKey[key].size
	delete(c.byKey, key)
}
