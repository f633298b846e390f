// Package supply moves ciphertext through a placer: from customers into the blob store, and from there to machines.
//
// A job's fresh cards lie in a window that moves along its packs. So each pack has one keeper among the placers,
// which reads it whole, once, just ahead of the window, and lends its records to the others. The keeper sees every
// delivery, and lets a record go when all of its readers have had it. Retries and stragglers are read by range,
// as are large records, which it then keeps for their next reader.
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

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"capline/internal/base/blob"
	"capline/internal/base/hostmemory"
	"capline/internal/proto/api/ticket"
	"capline/internal/proto/ident"
	"capline/internal/proto/rollcall"
)

const (
	// MaxAttached is the most bytes of records in one batch. A machine fetches the rest one at a time.
	MaxAttached = 16 << 20

	// storeTimeout is how long a request to the store may make no headway.
	storeTimeout = 30 * time.Second
	// These bound the requests to the store: for batches' records, for modules and records that are fetched alone, and for whole packs.
	rangesAtOnce, singlesAtOnce, loadsAtOnce = 256, 16, 16
)

// A Job names a job and its own manifest, which for a rerun leads to the packs of its input.
type Job struct {
	ID       ident.Job
	Manifest ident.Hash
}

// Options adjust a Supply. The zero value suits most placers.
type Options struct {
	// CacheBytes bounds the packs in memory. The default is half of the memory, and less while other programs need it.
	CacheBytes int64
	// Keepers, if set, are the placers that Borrow borrows from.
	Keepers Keepers
	// AskLeave, if set, must allow each upload that is not a pack. It refuses one for good with ticket.ErrClosed.
	AskLeave func(context.Context, ticket.Upload) error
	Log      *slog.Logger
}

// A Supply delivers records. It is safe for concurrent use.
type Supply struct {
	store blob.Store
	// folder is the store again, if its files can be mapped.
	folder   blob.Local
	keepers  Keepers
	askLeave func(context.Context, ticket.Upload) error
	log      *slog.Logger

	// inputs is replaced, never changed, so the fast path takes no lock that all jobs share. mu orders the changes.
	inputs    atomic.Pointer[map[Job]*input]
	mu        sync.Mutex
	opening   singleflight.Group
	manifests *semaphore.Weighted

	cache                  cache
	ranges, singles, loads line
	detours                quota
	modules                moduleCache
	data                   dataCache
	dataReads              line
	auditedAt              atomic.Int64

	probeFailed atomic.Bool
	lastUpload  atomic.Pointer[rollcall.Upload]

	ranged, borrowed, packLoads, damaged atomic.Uint64
	lastWarning                          atomic.Int64

	ctx        context.Context
	stop       context.CancelFunc
	background sync.WaitGroup
}

// New returns a Supply that reads from store. Close it when done.
func New(store blob.Store, options Options) *Supply {
	s := &Supply{store: store, askLeave: options.AskLeave, keepers: cmp.Or(options.Keepers, Keepers(alone{})), log: cmp.Or(options.Log, slog.Default())}
	s.cache.limit, s.cache.held = cmp.Or(options.CacheBytes, hostmemory.Total()/2), map[*shelf]struct{}{}
	if folder, ok := store.(blob.Local); ok && canMap {
		s.folder = folder
	}
	// The kernel can take back a mapped file's pages, but not a copy's.
	s.cache.mustYield = func() bool { return s.folder == nil && options.CacheBytes == 0 && memoryIsShort() }
	s.ranges, s.singles, s.loads = make(line, rangesAtOnce), make(line, singlesAtOnce), make(line, loadsAtOnce)
	s.manifests = semaphore.NewWeighted(manifestBytes)
	s.detours.limit = detoursAtOnce
	s.dataReads = make(line, singlesAtOnce)
	s.inputs.Store(&map[Job]*input{})
	s.ctx, s.stop = context.WithCancel(context.Background())
	s.background.Go(s.tend)
	s.background.Go(s.watchKeepers)
	return s
}

// Close stops background reads and frees the cache.
func (s *Supply) Close() {
	s.stop()
	s.background.Wait()
	s.loads.drain()
	for _, in := range *s.inputs.Load() {
		s.retire(in)
	}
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
		Jobs: len(*s.inputs.Load()), ResidentPacks: int64(len(s.cache.shelves())), ResidentBytes: s.cache.bytes.Load(),
		RangedReads: s.ranged.Load(), BorrowedRecords: s.borrowed.Load(), PackLoads: s.packLoads.Load(), DamagedRecords: s.damaged.Load(),
	}
}

// warn logs at most once a second, since a store that is down fails every read.
func (s *Supply) warn(message string, args ...any) {
	now := time.Now().Unix()
	if s.lastWarning.Swap(now) != now {
		s.log.Warn(message, args...)
	}
}
