// Package usage records each ended job's work in the blob store, and adds that up by customer and by owner.
//
// A shard's leader writes a job's record before the job leaves the shard. No log has it, so a ledger's memory does not grow
// with it, and neither a deletion nor a restore touches it. journal/usage.md has the reasons.
package usage

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"capline/internal/base/blob"
	"capline/internal/ledger/custody"
	"capline/internal/proto/ident"
)

// storePatience is how long work on the blob store may make no headway.
const storePatience = time.Minute

// Config is what a Book needs from its ledger.
type Config struct {
	Vault *custody.Vault
	Blobs blob.Store
	// CustomerOf returns the name that a job's customer was invited under.
	CustomerOf func(context.Context, ident.Job) (string, error)
	Now        func() time.Time
	Logger     *slog.Logger
}

// A Book is one ledger's way to the records.
type Book struct {
	Config
	folder string
	// life ends with Run, and with it the work that outlasts its caller.
	life context.Context
	end  context.CancelFunc
	// recorded has the jobs whose records this ledger has lately written.
	recorded sync.Map
	// summing lets one sum be made at a time, which bounds their memory. Its holder has the rest.
	summing     *semaphore.Weighted
	ever, other earlierDays
	lifetime    lifetime
}

// New returns a Book. It makes no request.
func New(config Config) *Book {
	b := &Book{Config: config, folder: "archives/usage/" + ident.Hash(config.Vault.Root()).String(), summing: semaphore.NewWeighted(1)}
	b.life, b.end = context.WithCancel(context.Background())
	return b
}

// Run returns once ctx has ended, and ends the Book's work in the background.
func (b *Book) Run(ctx context.Context) {
	<-ctx.Done()
	b.end()
}

func dayOf(t time.Time) string { return t.UTC().Format(time.DateOnly) }
