// Package restore carries a cluster's decisions from one incarnation to the next. At the directory's leader it ends the
// earlier incarnations, claims a life, and takes in what their logs in the blob store have.
package restore

import (
	"log/slog"
	"sync/atomic"
	"time"

	"capline/internal/base/blob"
	"capline/internal/ledger/archive"
	"capline/internal/ledger/clock"
	"capline/internal/ledger/custody"
	"capline/internal/ledger/replica"
	"capline/internal/migrate/register"
)

// A Keeper does that. Its own state lasts for one call of Run, since the directory and the store have the rest.
type Keeper struct {
	Vault  *custody.Vault
	Blobs  blob.Store
	Clock  *clock.Clock
	Logger *slog.Logger
	// Register is read only if the cluster last ran a release that stored no logs.
	Register *register.Register
	// CurrentWitness returns the cluster's, whose Store is nil if it has none.
	CurrentWitness func() replica.Witness
	Archives       *archive.Store
	// Inherited is called once the directory has all that earlier incarnations saved, their deletions too.
	Inherited func()

	hearing atomic.Pointer[hearing]
	opened  atomic.Pointer[time.Time]
}

// placersLookWithin is ample for each placer to compare its store with a restored cluster's.
// There is a limit, so that a store which loses the ledgers' signpost later stops no call.
const placersLookWithin = 15 * time.Second

// HasJustOpened reports whether this leader of the directory has taken calls for less than that.
func (k *Keeper) HasJustOpened() bool {
	at := k.opened.Load()
	return at == nil || time.Since(*at) < placersLookWithin
}
