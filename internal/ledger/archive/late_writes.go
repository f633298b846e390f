package archive

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"capline/internal/base/sleep"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/rpc"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/layout"
)

const (
	// A deletion says that it is held once a write has gone on for writingPatience more.
	writingPatience, writingLook = 2 * time.Second, 50 * time.Millisecond
	// silentAfter lets the first call to delete succeed although a ledger is paused.
	silentAfter = rpc.AwaitWithin - time.Second
	// A write that was cut off cutPatience ago hangs, as on a disk, and its ledger is as good as silent.
	cutPatience = 10 * time.Second
)

// archivedRPC fails with a Conflict while a ledger is writing a job's archive or charges. A write goes on when its ledger
// loses the lead, but none can begin once the shard has dropped the job. Otherwise it tells whether large results may still land.
var archivedRPC = rpc.Path[placedJob, bool]("/v1/control/await-archiving")

type placedJob struct {
	Job ident.Job
	// Shard is one that the ledger must lead, or zero if any may answer.
	Shard ident.Shard
}

// AwaitWritten returns once nothing is writing the archive, the charges or the large results of a job that its shard has dropped.
// Only the leader must answer, or one dead ledger would hold every deletion. A silent one takes back what it writes.
func (s *Store) AwaitWritten(ctx context.Context, j *directory.Job) error {
	if _, err := awaitIdle(ctx, func() (bool, error) {
		return archivedRPC.Call(ctx, s.Mesh, j.Shard, placedJob{j.Order.ID, j.Shard})
	}); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, silentAfter)
	defer cancel()
	var asking errgroup.Group
	for _, node := range s.Mesh.Layout().Nodes {
		asking.Go(func() error {
			if wrote, err := awaitIdle(ctx, func() (bool, error) {
				return archivedRPC.CallAt(ctx, s.Mesh, node.Addr, placedJob{Job: j.Order.ID})
			}); wrote {
				return err
			}
			return nil
		})
	}
	return asking.Wait()
}

// awaitIdle returns a ledger's last answer to archivedRPC, and whether any said that it was writing.
// Large results that may land have left the ledger, and lack only the store's answer, so they are awaited for as long as ctx lasts.
func awaitIdle(ctx context.Context, ask func() (bool, error)) (wrote bool, _ error) {
	for began := time.Now(); ; wrote = true {
		landing, err := ask()
		switch {
		case api.CodeOf(err) != api.Conflict && !landing:
			return wrote, err
		case !landing && time.Since(began) >= writingPatience, !sleep.For(ctx, writingLook):
			return true, cmp.Or(err, ctx.Err())
		}
	}
}

// serveArchived cuts off the long writes only, since one that is cut off may land later.
func (s *Store) serveArchived(_ context.Context, q placedJob) (landing bool, err error) {
	if q.Shard != layout.Directory {
		if _, err := s.Shards.Leading(q.Shard); err != nil {
			return false, err
		}
	}
	for key, id := range s.archiving.Range {
		if w := key.(*writing); id == q.Job {
			if time.Since(w.began) >= StorePatience {
				w.cut()
			}
			err = api.Errorf(api.Conflict, "job %s is still being written", q.Job)
		}
	}
	return s.Escrow.EndWrites(job.SegmentsOf(q.Job)), err
}

// A writing is that of a job's archive or charges.
type writing struct {
	began time.Time
	cut   context.CancelFunc
}

// noteArchiving makes archivedRPC fail until done is called. That call may end the context, since a write may otherwise take hours.
func (s *Store) noteArchiving(ctx context.Context, id ident.Job) (_ context.Context, done func()) {
	ctx, cut := context.WithCancel(ctx)
	w := &writing{time.Now(), cut}
	s.archiving.Store(w, id)
	context.AfterFunc(ctx, func() { time.AfterFunc(cutPatience, func() { s.archiving.Delete(w) }) })
	return ctx, func() {
		cut()
		s.archiving.Delete(w)
	}
}

// saveUnlessDeleted has save write an archived run's charges or handout.
func (s *Store) saveUnlessDeleted(ctx context.Context, archive directory.Archive, run *job.Order, save func(context.Context) error) error {
	saving, done := s.noteArchiving(ctx, archive.Job)
	defer done()
	if err := s.checkUndeleted(saving, archive); err != nil {
		return err
	}
	defer s.takeBack(ctx, run, StorePatience)
	return save(saving)
}

// takeBack follows a write of a run's charges or handout, even one that failed, since a deletion may have passed this ledger over
// meanwhile. If the directory does not answer in time, its own sweep removes them, as it does a dead ledger's.
func (s *Store) takeBack(ctx context.Context, run *job.Order, within time.Duration) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), within)
	defer cancel()
	unwanted, _ := s.Unwanted(ctx, []string{ChargesOf(run.Input(), run.ID).Key, HandoutOf(run).Key})
	for _, key := range unwanted {
		s.discard(ctx, &directory.Archive{Key: key})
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
