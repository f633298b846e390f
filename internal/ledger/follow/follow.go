// Package follow is the feed, at both ends: a shard's leader polls the directory's for what it has yet to apply, and tells
// of its backlog, its overgrown jobs and any rollback. It also gives a shard what a rerun inherits from the runs before it.
package follow

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"capline/internal/base/blob"
	"capline/internal/ledger/archive"
	"capline/internal/ledger/capacity"
	"capline/internal/ledger/custody"
	"capline/internal/ledger/dirlog"
	"capline/internal/ledger/lead"
	"capline/internal/ledger/mesh"
	"capline/internal/ledger/presence"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

// Config is what a Feed needs from its ledger.
type Config struct {
	Node      layout.NodeID
	Vault     *custody.Vault
	Blobs     blob.Store
	Mesh      *mesh.Mesh
	Logger    *slog.Logger
	Directory *dirlog.Host
	Shards    *lead.Shards
	Fences    *dirlog.Fences
	Presence  *presence.Tracker
	Room      *capacity.Room
	Archives  *archive.Store
	// Waiting lists a shard's slices that wait while another of their job is held.
	Waiting func(ident.Shard) []ident.Job
}

// A Feed is one ledger's part in the feed.
type Feed struct {
	Config
	backlogs backlogs
	musters  musters
	starts   starts
	footing  atomic.Value // Footing
	followed sync.Map     // ident.Shard → followed, for those that this node leads
	stopped  sync.Map     // ident.Shard → whether its last poll of this node had the verdict on a rollback
	// stoppingSince is when this node first asked whether the shards have that.
	stoppingSince atomic.Pointer[time.Time]
}

// New returns a Feed that no shard follows yet.
func New(config Config) *Feed { return &Feed{Config: config} }

// Mount serves the other ledgers' calls.
func (f *Feed) Mount(mux *http.ServeMux) {
	pollRPC.Mount(mux, f.servePoll)
	secondHistoryRPC.Mount(mux, f.serveSecondHistory)
	watermarksRPC.Mount(mux, f.serveWatermarks)
	coldStartRPC.Mount(mux, f.serveColdStart)
	musteredRPC.Mount(mux, f.serveMustered)
}

// RunShard feeds a shard that this node leads until ctx ends, and signals when the shard holds an ended job.
func (f *Feed) RunShard(ctx context.Context, sh lead.Shard, ended chan<- struct{}) {
	waiting := make(chan struct{}, 1)
	var wg sync.WaitGroup
	wg.Go(func() { f.feedCharges(ctx, sh, waiting) })
	wg.Go(func() { f.endMusters(ctx, sh) })
	f.follow(ctx, sh, ended, waiting)
	wg.Wait()
}
