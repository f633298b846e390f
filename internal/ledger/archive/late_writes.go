package archive

import (
	"context"
	"time"

	"capline/internal/ledger/directory"
	"capline/internal/ledger/rpc"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

const writingPatience = 2 * time.Second

// archivedRPC returns once a shard's leader is writing neither a job's archive nor its charges. It cannot begin again if the shard has dropped the job.
// A leader that is still writing after writingPatience says so, which lets the caller wait longer for one that is silent.
var archivedRPC = rpc.Path[placedJob, api.None]("/v1/control/await-archiving")

type placedJob struct {
	Job   ident.Job
	Shard ident.Shard
}

// AwaitWritten returns once nothing is writing the archive or the charges of a job that its shard has dropped.
func (s *Store) AwaitWritten(ctx context.Context, j *directory.Job) error {
	_, err := archivedRPC.Call(ctx, s.Mesh, j.Shard, placedJob{j.Order.ID, j.Shard})
	return err
}

func (s *Store) serveArchived(ctx context.Context, q placedJob) (api.None, error) {
	if _, err := s.Shards.Leading(q.Shard); err != nil {
		return api.None{}, err
	}
	giveUp := time.After(writingPatience)
	for key, id := range s.archiving.Range {
		if w := key.(*writing); id == q.Job {
			if time.Since(w.began) >= StorePatience { // A write that is cut off may land later, so only a long one is.
				w.cut()
			}
			select {
			case <-w.ended:
			case <-giveUp:
				return api.None{}, api.Errorf(api.Unavailable, "job %s is still being written", id)
			case <-ctx.Done():
				return api.None{}, ctx.Err()
			}
		}
	}
	return api.None{}, nil
}

// A writing is that of a job's archive or charges.
type writing struct {
	began time.Time
	cut   context.CancelFunc
	ended chan struct{}
}

// noteArchiving makes archivedRPC wait until done is called. That call may end the context, since a write may otherwise take hours.
func (s *Store) noteArchiving(ctx context.Context, id ident.Job) (_ context.Context, done func()) {
	ctx, cut := context.WithCancel(ctx)
	w := &writing{time.Now(), cut, make(chan struct{})}
	s.archiving.Store(w, id)
	return ctx, func() {
		cut()
		s.archiving.Delete(w)
		close(w.ended)
	}
}

// checkUndeleted follows noteArchiving, so that a deletion either waits for the write or is seen here.
// The directory takes a record that it has already, and changes nothing, unless the job has been deleted.
func (s *Store) checkUndeleted(ctx context.Context, archive directory.Archive) error {
	if _, err := recordRPC.Call(ctx, s.Mesh, layout.Directory, archive); api.CodeOf(err) != api.Conflict {
		return err
	}
	return api.Errorf(api.Unavailable, "job %s has just been deleted", archive.Job)
}
