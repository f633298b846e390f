// Package supply moves ciphertext through a placer: from customers into the blob store, and from there to machines.
//
// Draws are uniform over a whole job, so recency predicts nothing and an LRU cache smaller than the job would only
// thrash. Instead a pack is read record by record until that has cost as much as reading it whole. Then it becomes
// resident, if there is room, and stays until its job goes idle or a much busier job needs the room. A resident
// pack is a mapping of the file for a folder store, and a copy outside the Go heap for any other. Files that the
// kernel has in memory already are mapped at once.
//
// Placers may also share their caches. Each stripe of a job then has a keeper, which loads it at once and lends its
// records to the others. A loan is rent too, so a placer that borrows much of a small pack ends with a copy.
//
// Every record is checked on its way out, so damage to a disk or to the cache is never passed on.
package supply

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"capline/internal/base/blob"
	"capline/internal/base/hostmemory"
	"capline/internal/proto/ident"
)

const (
	// MaxAttached is the most bytes of records in one hand. A machine fetches the rest one at a time.
	MaxAttached = 16 << 20

	// maxResident keeps well under Linux's default of 65,530 mappings a process. A mapping holds no file open.
	maxResident = 30_000
	// indexBytes is the memory for the indexes of packs that are not resident. It covers 64 million groups.
	indexBytes = 256 << 20
	// requestBytes is about how many bytes a store delivers in the time that one more request or seek costs.
	requestBytes = 256 << 10

	parallelLoads = 4
	storeTimeout  = 30 * time.Second
)

// A Job names the input of one job.
type Job struct {
	ID       ident.Job
	Manifest ident.Hash
}

// Options adjust a Supply. The zero value suits most placers.
type Options struct {
	// CacheBytes bounds the resident packs. The default is half of the memory, and less while other programs need it.
	CacheBytes int64
	// Keepers, if set, are the placers that AppendShared borrows from.
	Keepers Keepers
	Log     *slog.Logger
}

// A Supply delivers records. It is safe for concurrent use.
type Supply struct {
	store blob.Store
	// folder is the store again, if its files can be mapped.
	folder blob.Local
	// mustYield tells when the cache must not grow, since the machine is short of memory.
	mustYield func() bool
	keepers   Keepers
	log       *slog.Logger

	// stocks is replaced, never changed, so the fast path takes no lock that all jobs share.
	stocks  atomic.Pointer[map[Job]*stock]
	opening singleflight.Group
	// mu orders changes to stocks, and the start of background work against Close.
	mu sync.Mutex

	packBytes, packCount, indexes, loads, audits budget
	hands, detours, singles, earlyLoads          *line
	placers                                      atomic.Int64
	modules                                      moduleCache

	probing     singleflight.Group
	probeFailed atomic.Bool

	ranged, borrowed, loaded, damaged atomic.Uint64
	lastWarning                       atomic.Int64

	ctx        context.Context
	stop       context.CancelFunc
	background sync.WaitGroup
}

// New returns a Supply that reads from store. Close it when done.
func New(store blob.Store, options Options) *Supply {
	s := &Supply{store: store, keepers: cmp.Or(options.Keepers, Keepers(alone{})), log: cmp.Or(options.Log, slog.Default())}
	s.packBytes.limit = cmp.Or(options.CacheBytes, hostmemory.Total()/2)
	if folder, ok := store.(blob.Local); ok && canMap {
		s.folder = folder
	}
	// The kernel can take back a mapped file's pages, but not a copy's.
	s.mustYield = func() bool { return s.folder == nil && options.CacheBytes == 0 && memoryIsShort() }
	s.packCount.limit, s.indexes.limit, s.loads.limit, s.audits.limit = maxResident, indexBytes, parallelLoads, parallelLoads
	s.hands, s.singles, s.earlyLoads = newLine(128, 16384), newLine(16, 4096), newLine(16, 4096)
	s.detours = newLine(detoursAtOnce, detoursWaiting)
	s.stocks.Store(&map[Job]*stock{})
	s.ctx, s.stop = context.WithCancel(context.Background())
	s.background.Go(s.tend)
	return s
}

// Close stops background reads and frees the cache.
func (s *Supply) Close() {
	s.mu.Lock()
	s.stop()
	s.mu.Unlock()
	s.background.Wait()
	for _, stock := range *s.stocks.Load() {
		s.retire(stock)
	}
}

// inBackground starts work if it gets one of the turns, and then ready agrees.
func (s *Supply) inBackground(turns *budget, ready func() bool, work func()) (started bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() != nil || !turns.take(1) {
		return false
	}
	if !ready() {
		turns.give(1)
		return false
	}
	s.background.Go(func() {
		defer turns.give(1)
		work()
	})
	return true
}

// Stats describe a Supply for its placer's metrics.
type Stats struct {
	Jobs                         int
	ResidentPacks, ResidentBytes int64
	// These count from the start.
	RangedReads, BorrowedRecords, PackLoads, DamagedRecords uint64
}

// Stats returns the current figures.
func (s *Supply) Stats() Stats {
	return Stats{
		Jobs: len(*s.stocks.Load()), ResidentPacks: s.packCount.used.Load(), ResidentBytes: s.packBytes.used.Load(),
		RangedReads: s.ranged.Load(), BorrowedRecords: s.borrowed.Load(), PackLoads: s.loaded.Load(), DamagedRecords: s.damaged.Load(),
	}
}

// warn logs at most once a second, since a store that is down fails every read.
func (s *Supply) warn(message string, args ...any) {
	now := time.Now().Unix()
	if s.lastWarning.Swap(now) != now {
		s.log.Warn(message, args...)
	}
}
