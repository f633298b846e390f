// Package archive moves ended jobs from their shards to the blob store, and reads them there. It also keeps what must
// outlast an archive or stand beside it, a run's charges and a spare manifest, and knows which results cannot be read.
package archive

import (
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"capline/internal/base/blob"
	"capline/internal/ledger/clock"
	"capline/internal/ledger/custody"
	"capline/internal/ledger/dirlog"
	"capline/internal/ledger/escrow"
	"capline/internal/ledger/lead"
	"capline/internal/ledger/mesh"
	"capline/internal/ledger/usage"
	"capline/internal/proto/layout"
)

// Config is what a Store needs from its ledger.
type Config struct {
	Node  layout.NodeID
	Vault *custody.Vault
	// Blobs is Escrow, for all that need no more than a store.
	Blobs     blob.Store
	Escrow    *escrow.Store
	Mesh      *mesh.Mesh
	Clock     *clock.Clock
	Logger    *slog.Logger
	Directory *dirlog.Host
	Shards    *lead.Shards
	// Memory is how many bytes the archives that are being read may take.
	Memory int64
}

// A Store is one ledger's way to the archives.
type Store struct {
	Config
	// Usage has each job's record before its archive is written.
	Usage *usage.Book
	cache *archiveCache
	// checking lets one archive at a time be loaded to check it, which is what the room for jobs allows for.
	checking *semaphore.Weighted
	// archiving has the job of each archive or record of charges that is being written here, under its *writing.
	archiving  sync.Map
	unreadable unreadable
	// knownMerges is a prefix of the directory's merges in the register's order.
	knownMerges atomic.Pointer[mergeList]
}

// New returns a Store that has no archive loaded.
func New(config Config) *Store {
	s := &Store{Config: config, checking: semaphore.NewWeighted(1)}
	s.cache = newArchiveCache(s.loadArchive, s.catchUpArchive, min(archiveCacheBytes, config.Memory))
	s.Usage = s.newUsageBook()
	return s
}

// Mount serves the other ledgers' calls.
func (s *Store) Mount(mux *http.ServeMux) {
	customerRPC.Mount(mux, s.serveCustomer)
	recordRPC.Mount(mux, s.serveRecord)
	keepOwnersRPC.Mount(mux, s.serveKeepOwners)
	archivedRPC.Mount(mux, s.serveArchived)
	mergesRPC.Mount(mux, s.serveMerges)
	mergeTagsRPC.Mount(mux, s.serveMergeTags)
	saveChargesRPC.Mount(mux, s.serveSaveCharges)
	saveHandoutRPC.Mount(mux, s.serveSaveHandout)
	unwantedRPC.Mount(mux, s.serveUnwanted)
	readBackRPC.Mount(mux, s.serveReadBack)
}
