// Package depot takes large results from machines to the blob store, beside the log and ahead of it.
//
// Every voter sends its records, and its report is heard only once they hash to its stub. Most are then dropped.
// Records are stored only when enough owners have sent the same ones for the task to be accepted. So a result is stored
// once, and a lie never. The report that completes such a quorum waits until the store and two ledgers have the records.
//
// Nothing here outlasts a leader, and no promise needs it to: the kernel accepts no large result without a location, and
// [Intake.Locate] gives only those that are durable. What a leader stores and never proposes stays until its job is deleted.
package depot

import (
	"context"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"capline/internal/base/blob"
	"capline/internal/kernel"
	"capline/internal/proto/ident"
)

// segmentMemory bounds the records that wait in a ledger's memory for the store.
const segmentMemory = 128 << 20

// A Depot is what one ledger's jobs share.
type Depot struct {
	store blob.Store
	log   *slog.Logger
	spool *spool
	// memory counts the bytes of all jobs' segments.
	memory      atomic.Int64
	diskFailure atomic.Pointer[diskFailure]
	// lingering counts the segments that are taking records.
	lingering atomic.Int64
}

// Open returns a Depot that keeps unfinished uploads in dir, which it empties. A blob must be durable once store.Put has returned.
func Open(store blob.Store, dir string, log *slog.Logger) (*Depot, error) {
	return &Depot{store: store, log: log, spool: newSpool(dir)}, os.RemoveAll(dir)
}

// A Shard is what an Intake needs of its job's.
type Shard interface {
	// Inspect runs read between entries.
	Inspect(read func(*kernel.Kernel))
	// Round is the time between its entries.
	Round() time.Duration
	// Hosted reports whether this ledger still has a replica of it, without which Inspect learns nothing new.
	Hosted() bool
}

// An Intake takes one job's large results.
type Intake struct {
	*Depot
	ctx   context.Context
	job   ident.Job
	shard Shard

	// mu may be taken within Shard.Inspect, and never around it.
	mu      sync.Mutex
	ballots ballots
	filling *segment
	uploads map[ident.Machine]*upload
	backlog
}

// Intake returns a job's, which works until ctx ends.
func (d *Depot) Intake(ctx context.Context, id ident.Job, shard Shard) *Intake {
	return &Intake{Depot: d, ctx: ctx, job: id, shard: shard, ballots: ballots{byTask: map[ident.Task][]ballot{}}, uploads: map[ident.Machine]*upload{}}
}
