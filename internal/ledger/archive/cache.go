package archive

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"capline/internal/base/headway"
	"capline/internal/base/sleep"
	"capline/internal/jobstatus"
	"capline/internal/kernel"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/rpc"
)

const (
	// archiveCacheBytes bounds the memory of loaded archives. One that is larger still is loaded alone.
	archiveCacheBytes = 1536 << 20
	// loadedPerStored and loadedOverhead estimate a loaded job's memory from its archive's size.
	loadedPerStored = 2
	loadedOverhead  = 1 << 20
	// archiveIdle is how long an unread archive stays loaded, so that a ledger's memory follows its running jobs.
	archiveIdle = 30 * time.Second
	// archiveBusy protects an archive between two pages of one download. With more downloads than fit,
	// the later ones wait their turn, where taking turns page by page would load a whole job for each page.
	archiveBusy = 2 * time.Second
	// roomWithin bounds a load's wait for its turn, after which its readers have long left.
	roomWithin = 10 * time.Minute
)

type (
	loader  func(context.Context, *directory.Archive) (*kernel.Job, error)
	catcher func(context.Context, *directory.Archive, *kernel.Job, mergeList) (*kernel.Job, error)
)

// An archiveCache keeps the archives that are being read in memory.
type archiveCache struct {
	load     loader
	catchUp  catcher
	capacity int64
	// admission lets one load at a time wait for room, in order of arrival.
	admission *semaphore.Weighted
	// glancing lets one cacheful of glances into that line. The rest wait outside it, and leave with their callers.
	glancing *semaphore.Weighted
	statuses *statusCache

	mu      sync.Mutex
	used    int64
	entries map[string]*cachedArchive
}

type cachedArchive struct {
	loaded chan struct{}
	err    error
	// moves counts the load's headway.
	moves atomic.Uint64

	// The cache's lock guards these four. size is zero until the archive has room.
	size     int64
	readers  int
	lastRead time.Time
	// paged tells that a reader may come back for more.
	paged bool

	// turn guards these two, and may be held through a call to the directory.
	turn   *semaphore.Weighted
	job    *kernel.Job
	merges int
}

func newArchiveCache(load loader, catchUp catcher, capacity int64) *archiveCache {
	return &archiveCache{
		load: load, catchUp: catchUp, capacity: capacity, admission: semaphore.NewWeighted(1), glancing: semaphore.NewWeighted(capacity),
		entries: map[string]*cachedArchive{}, statuses: newStatusCache(leastStatusBytes + capacity/16),
	}
}

// read runs read on the archived job, after the merges. A load goes on if ctx ends, so that a retry finds it done.
func (c *archiveCache) read(ctx context.Context, archive *directory.Archive, list mergeList, read func(*kernel.Job)) error {
	return c.visit(ctx, c.open(archive, true), archive, list, read)
}

// glance is read for one of many archives that a call looks at once each. The archive gives way as soon as it has been read.
// Its status is kept even if ctx ends during the load, so that a retry goes on with the next one.
func (c *archiveCache) glance(ctx context.Context, archive *directory.Archive, list mergeList, read func(*kernel.Job)) error {
	c.mu.Lock()
	isOpen := c.entries[archive.Key] != nil
	c.mu.Unlock()
	var weight int64
	if !isOpen {
		weight = min(LoadedSize(archive), c.capacity)
		if err := c.glancing.Acquire(ctx, weight); err != nil {
			return stillLoading(archive, err)
		}
	}
	own, lasting := c.open(archive, false), c.open(archive, false)
	go func() {
		defer c.glancing.Release(weight)
		_ = c.visit(context.WithoutCancel(ctx), lasting, archive, list, func(j *kernel.Job) { // The caller gets the same error.
			c.statuses.put(archive.Key, lasting.merges, jobstatus.Of(j))
		})
	}()
	return c.visit(ctx, own, archive, list, read)
}

func stillLoading(archive *directory.Archive, cause error) error {
	return fmt.Errorf("job %s is still being loaded from its archive: %w", archive.Job, cause)
}

// visit reads an entry that was opened, and releases it.
func (c *archiveCache) visit(ctx context.Context, entry *cachedArchive, archive *directory.Archive, list mergeList, read func(*kernel.Job)) error {
	defer c.release(entry)
	if err := entry.await(ctx); err != nil {
		return stillLoading(archive, err)
	}
	if entry.err != nil {
		return entry.err
	}
	if err := entry.turn.Acquire(ctx, 1); err != nil {
		return stillLoading(archive, err)
	}
	defer entry.turn.Release(1)
	if len(list) > entry.merges {
		caughtUp, err := c.catchUp(ctx, archive, entry.job, list)
		if err != nil {
			return err
		}
		entry.job, entry.merges = caughtUp, len(list)
	}
	read(entry.job)
	return nil
}

// await waits for the load, whose headway is that of all who wait.
func (e *cachedArchive) await(ctx context.Context) error {
	for seen := e.moves.Load(); ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-e.loaded:
			return nil
		case <-time.After(rpc.RetryPause):
		}
		if moves := e.moves.Load(); moves > seen {
			seen = moves
			headway.Note(ctx)
		}
	}
}

func (c *archiveCache) open(archive *directory.Archive, paged bool) *cachedArchive {
	c.mu.Lock()
	defer c.mu.Unlock()
	entry := c.entries[archive.Key]
	if entry == nil {
		entry = &cachedArchive{loaded: make(chan struct{}), turn: semaphore.NewWeighted(1), readers: 1}
		c.entries[archive.Key] = entry
		go c.fill(entry, archive)
	}
	entry.readers, entry.paged = entry.readers+1, entry.paged || paged
	return entry
}

func (c *archiveCache) release(entry *cachedArchive) {
	c.mu.Lock()
	defer c.mu.Unlock()
	entry.readers, entry.lastRead = entry.readers-1, time.Now()
}

// fill loads an entry. It counts as a reader meanwhile, so that nothing evicts the entry.
func (c *archiveCache) fill(entry *cachedArchive, archive *directory.Archive) {
	ctx, cancel := context.WithTimeout(context.Background(), roomWithin)
	defer cancel()
	entry.err = c.reserve(ctx, entry, LoadedSize(archive))
	if entry.err == nil {
		entry.job, entry.err = c.load(headway.Listen(context.Background(), func() { entry.moves.Add(1) }), archive)
	}
	if entry.err != nil {
		c.mu.Lock()
		c.evict(archive.Key)
		c.mu.Unlock()
	} else {
		c.expireLater(archive.Key)
	}
	c.release(entry)
	close(entry.loaded)
}

// LoadedSize estimates the memory that an archive takes once it is loaded.
func LoadedSize(archive *directory.Archive) int64 {
	return loadedOverhead + loadedPerStored*archive.Bytes
}

// LargestLoadedIn returns the size of the largest archive whose LoadedSize is within some memory.
func LargestLoadedIn(memory int64) int64 { return (memory - loadedOverhead) / loadedPerStored }

// withinCapacity keeps the cache from holding an archive that is larger than its capacity, until done is called.
// Such an archive takes the room that is kept for checking a new one.
func (c *archiveCache) withinCapacity(ctx context.Context) (done func(), err error) {
	token := new(cachedArchive)
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.used -= token.size
	}, c.reserve(ctx, token, 1)
}

func (c *archiveCache) expireLater(key string) {
	time.AfterFunc(archiveIdle, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if entry := c.entries[key]; entry != nil && entry.idle(archiveIdle/2) {
			c.evict(key)
		} else if entry != nil {
			c.expireLater(key)
		}
	})
}

func (e *cachedArchive) idle(d time.Duration) bool {
	return e.readers == 0 && time.Since(e.lastRead) >= d
}

func (c *archiveCache) evict(key string) {
	c.used -= c.entries[key].size
	delete(c.entries, key)
}

func (c *archiveCache) reserve(ctx context.Context, entry *cachedArchive, size int64) error {
	if err := c.admission.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.admission.Release(1)
	// After archiveIdle even a download in progress gives way, so that no reader can keep the others out.
	for start := time.Now(); ; {
		busy := archiveBusy
		if time.Since(start) > archiveIdle {
			busy = 0
		}
		if c.tryReserve(entry, size, busy) {
			return nil
		}
		if !sleep.For(ctx, rpc.RetryPause) {
			return ctx.Err()
		}
	}
}

func (c *archiveCache) tryReserve(entry *cachedArchive, size int64, busy time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.used > 0 && c.used+size > c.capacity {
		oldest := ""
		for key, e := range c.entries {
			if (e.idle(busy) || !e.paged && e.idle(0)) && (oldest == "" || e.lastRead.Before(c.entries[oldest].lastRead)) {
				oldest = key
			}
		}
		if oldest == "" {
			return false
		}
		c.evict(oldest)
	}
	c.used, entry.size = c.used+size, size
	return true
}
