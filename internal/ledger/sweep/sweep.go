// Package sweep removes from the blob store, at the directory's leader, what must not stay: the keys of jobs that
// have ended or were refused, uploads that were given up, and deleted jobs. Claims keep it from another cluster's jobs.
package sweep

import (
	"context"
	"log/slog"
	"sync"

	"golang.org/x/sync/semaphore"

	"capline/internal/base/blob"
	"capline/internal/kernel"
	"capline/internal/ledger/archive"
	"capline/internal/ledger/capacity"
	"capline/internal/ledger/clock"
	"capline/internal/ledger/custody"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/dirlog"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/pack"
)

// Config is what a Sweeper needs from its ledger.
type Config struct {
	Vault    *custody.Vault
	Blobs    blob.Store
	Clock    *clock.Clock
	Logger   *slog.Logger
	Room     *capacity.Room
	Archives *archive.Store
	// LoadManifest keeps within the memory that the ledger has for manifests.
	LoadManifest func(ctx context.Context, id ident.Job, hash ident.Hash) (*pack.Manifest, error)
	// DropList removes the list of documents of an upload that can never open.
	DropList func(ctx context.Context, d *dirlog.Log, customer uint32, id ident.Job) error
	// DropDeposit removes what a customer has deposited of a job's folder.
	DropDeposit func(ctx context.Context, d *dirlog.Log, customer uint32, id ident.Job) error
	// AskShard commits any steps at a live job's shard, and returns the job's status, or nil if it has left.
	AskShard func(ctx context.Context, j *directory.Job, steps kernel.Entry) (*job.Status, error)
}

// A Sweeper is one ledger's sweeps.
type Sweeper struct {
	Config
	// purges has the api.Deletion of each job that this node, as leader, is removing. deleted tells it of a new one.
	purges  sync.Map
	deleted chan struct{}
	// keying has, under its context, the job of each submit that may yet bind a key that it has stored.
	keying sync.Map
	// recalled ends with the tenure in which Recall last succeeded, and recalling guards it.
	recalled  <-chan struct{}
	recalling *semaphore.Weighted
}

// New returns a Sweeper that is not running.
func New(config Config) *Sweeper {
	return &Sweeper{Config: config, deleted: make(chan struct{}, 1), recalling: semaphore.NewWeighted(1)}
}

// Run sweeps for one tenure as the directory's leader, which ctx ends.
func (s *Sweeper) Run(ctx context.Context, d *dirlog.Log) {
	var wg sync.WaitGroup
	for _, sweep := range []func(context.Context, *dirlog.Log){s.sweepKeys, s.sweepUploads, s.purgeDeleted, s.sweepLeftovers} {
		wg.Go(func() { sweep(ctx, d) })
	}
	wg.Wait()
}
