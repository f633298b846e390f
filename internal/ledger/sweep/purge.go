package sweep

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"capline/internal/base/headway"
	"capline/internal/base/sleep"
	"capline/internal/ledger/archive"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/dirlog"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/pack"
)

const (
	sweepEvery = 30 * time.Second
	purgeRetry = 2 * time.Second
	// shardPatience outlasts an election and a short stall. A caller gives up as soon as a deletion has a problem.
	shardPatience = 15 * time.Second
	// maxPurges is how many jobs have their blobs removed at once.
	maxPurges = 8
)

var everyRemnant = []api.Remnant{api.Dealing, api.JobKey, api.Documents, api.Archive}

// Deletion says what is left of a deleted job.
func (s *Sweeper) Deletion(d *dirlog.Log, id ident.Job) (deletion api.Deletion) {
	var j directory.Job
	var saved uint64
	d.Inspect(func(state *directory.State) { j, _ = state.Job(id); saved = state.LastSaved() })
	if j.Place == directory.Deleting {
		deletion.Pending = everyRemnant
		if known, ok := s.purges.Load(id); ok {
			deletion = known.(api.Deletion)
		}
	}
	if saved < j.Noted {
		deletion.Pending = append(slices.Clip(deletion.Pending), api.Record)
		deletion.Problem = cmp.Or(deletion.Problem, d.Problem())
	}
	return deletion
}

// NoteDeletion tells the Sweeper that the directory has a new job to remove.
func (s *Sweeper) NoteDeletion() {
	select {
	case s.deleted <- struct{}{}:
	default:
	}
}

// purgeDeleted removes what deleted jobs have left, however long that takes, for as long as this node leads.
func (s *Sweeper) purgeDeleted(ctx context.Context, d *dirlog.Log) {
	var purging sync.WaitGroup
	defer purging.Wait()
	slots := semaphore.NewWeighted(maxPurges)
	for {
		var deleting []directory.Job
		d.Inspect(func(state *directory.State) {
			for j := range state.DeletingJobs() {
				deleting = append(deleting, *j)
			}
		})
		for _, j := range deleting {
			if _, begun := s.purges.LoadOrStore(j.Order.ID, api.Deletion{Pending: everyRemnant}); !begun {
				purging.Go(func() { s.purge(ctx, d, j, slots) })
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-s.deleted:
		case <-time.After(sweepEvery):
		}
	}
}

// purge removes a deleted job's blobs, once its shard neither deals nor archives it. If it was being uploaded,
// it does that again when the last pack has had time to arrive.
func (s *Sweeper) purge(ctx context.Context, d *dirlog.Log, j directory.Job, slots *semaphore.Weighted) {
	id := j.Order.ID
	defer s.purges.Delete(id)
	for warned := false; ctx.Err() == nil; sleep.For(ctx, purgeRetry) {
		left, err := everyRemnant, s.awaitDropped(ctx, d, &j)
		if err == nil && slots.Acquire(ctx, 1) == nil {
			left, err = s.removeBlobs(ctx, d, id)
			slots.Release(1)
		}
		if len(left) == 0 {
			if err = cmp.Or(s.removeLateCharges(ctx, d, &j), s.DropDeposit(ctx, d, j.Customer, id)); err != nil {
				left = []api.Remnant{api.Archive}
			}
		}
		if len(left) == 0 && !j.Uploading { // The sweep for leftovers needs no note to find what a ticket still brings.
			if err = s.removeNotes(ctx, d, id); err != nil {
				left = []api.Remnant{api.Documents}
			}
		}
		if len(left) == 0 && j.Uploading {
			s.purges.Store(id, api.Deletion{Pending: []api.Remnant{api.Documents}})
			j.Uploading = !sleep.For(ctx, lastPackAfter-purgeRetry)
			continue
		}
		if len(left) == 0 {
			if _, err = d.Commit(ctx, directory.Command{Delete: &directory.Delete{Job: id, Purged: true}}, nil); err == nil {
				return
			}
			left = []api.Remnant{api.Record}
		}
		if ctx.Err() != nil {
			return
		}
		s.purges.Store(id, api.Deletion{Pending: left, Problem: err.Error()})
		if !warned {
			s.Logger.Warn("cannot finish deleting a job, and will keep trying", "job", id, "pending", left, "error", err)
			warned = true
		}
	}
}

func (s *Sweeper) awaitDropped(ctx context.Context, d *dirlog.Log, j *directory.Job) error {
	waiting, stopWaiting := context.WithTimeout(ctx, shardPatience)
	defer stopWaiting()
	if err := d.AwaitShard(waiting, j.Shard, j.Dropped); err != nil || j.Dropped == 0 {
		return err
	}
	if err := s.Archives.AwaitWritten(waiting, j); err != nil {
		return fmt.Errorf("shard %d may still be writing the job's archive", j.Shard)
	}
	return nil
}

// removeBlobs tries each kind of a job's blobs, and returns those that may be left, with the first error.
func (s *Sweeper) removeBlobs(ctx context.Context, d *dirlog.Log, id ident.Job) (left []api.Remnant, failure error) {
	ctx, cancel := headway.Within(ctx, archive.StorePatience)
	defer cancel()
	note := func(remnant api.Remnant, err error) {
		if err != nil {
			left, failure = append(left, remnant), cmp.Or(failure, err)
		}
	}
	note(api.JobKey, s.destroyEveryKey(ctx, d, id))
	note(api.Documents, s.removeUpload(ctx, id))
	if err := archive.AbortLarge(ctx, s.Blobs, id); err != nil { // Its notes must stay for the next try.
		note(api.Archive, err)
		return left, failure
	}
	segments := s.Blobs.DeletePrefix(ctx, job.SegmentsOf(id))
	note(api.Archive, cmp.Or(segments, s.Blobs.DeletePrefix(ctx, archive.Prefix(id)), s.Blobs.DeletePrefix(ctx, archive.ChargesPrefix(id)), s.Blobs.DeletePrefix(ctx, archive.SparePrefix(id))))
	return left, failure
}

// removeUpload leaves the job's shared data first, since the job's own blobs say which that is.
// If the blob that says so is damaged, the sweep for leftovers finds the job's note of use.
func (s *Sweeper) removeUpload(ctx context.Context, id ident.Job) error {
	home, err := pack.FindData(ctx, s.Blobs, id)
	if home.IsShared() {
		err = home.Copy.Leave(ctx, s.Blobs, id)
	}
	if err != nil {
		return err
	}
	return s.Blobs.DeletePrefix(ctx, pack.Prefix(id))
}

// A deletion is not done while anyone may still be writing a blob of the job: a placer a pack, or a shard an archive or charges.

// lastPackAfter is how long after a job's manifest is removed a pack of it may still arrive.
const lastPackAfter = pack.StoreWithin + 5*time.Second

// removeLateCharges is for a deleted rerun, whose shard may have saved its charges after its documents were removed.
func (s *Sweeper) removeLateCharges(ctx context.Context, d *dirlog.Log, run *directory.Job) error {
	var input directory.Job
	d.Inspect(func(state *directory.State) { input, _ = state.Job(run.Order.Input()) })
	if run.Order.Rerun == nil || !input.Place.Gone() {
		return nil
	}
	return s.Blobs.DeletePrefix(ctx, archive.ChargesPrefix(input.Order.ID))
}
