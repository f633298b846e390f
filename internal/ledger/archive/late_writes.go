package archive

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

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

// writesRPC tells whether a ledger is writing a job's archive or charges. A write goes on when its ledger loses the lead.
var writesRPC = rpc.Path[ident.Job, bool]("/v1/control/is-archiving")

// AwaitWritten returns once nothing is writing the archive or the charges of a job that its shard has dropped.
// Only the leader must answer, or one dead ledger would hold every deletion. The sweep removes what a silent one writes.
func (s *Store) AwaitWritten(ctx context.Context, j *directory.Job) error {
	if _, err := archivedRPC.Call(ctx, s.Mesh, j.Shard, placedJob{j.Order.ID, j.Shard}); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, rpc.AnswerWithin)
	defer cancel()
	var asking errgroup.Group
	for _, node := range s.Mesh.Layout().Nodes {
		asking.Go(func() error {
			if writes, _ := writesRPC.CallAt(ctx, s.Mesh, node.Addr, j.Order.ID); writes {
				return stillWritten(j.Order.ID)
			}
			return nil
		})
	}
	return asking.Wait()
}

func stillWritten(id ident.Job) error {
	return api.Errorf(api.Unavailable, "job %s is still being written", id)
}

func (s *Store) serveWrites(_ context.Context, id ident.Job) (bool, error) {
	return len(s.writesOfDeleted(id)) > 0, nil
}

// writesOfDeleted cuts off the long ones only, since a write that is cut off may land later.
func (s *Store) writesOfDeleted(deleted ident.Job) (writes []*writing) {
	for key, id := range s.archiving.Range {
		if w := key.(*writing); id == deleted {
			if time.Since(w.began) >= StorePatience {
				w.cut()
			}
			writes = append(writes, w)
		}
	}
	return writes
}

func (s *Store) serveArchived(ctx context.Context, q placedJob) (api.None, error) {
	if _, err := s.Shards.Leading(q.Shard); err != nil {
		return api.None{}, err
	}
	giveUp := time.After(writingPatience)
	for _, w := range s.writesOfDeleted(q.Job) {
		select {
		case <-w.ended:
		case <-giveUp:
			return api.None{}, stillWritten(q.Job)
		case <-ctx.Done():
			return api.None{}, ctx.Err()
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
