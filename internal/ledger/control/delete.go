package control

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
	"capline/internal/ledger/directory"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
)

const (
	sweepEvery = 30 * time.Second
	purgeRetry = 2 * time.Second
	// shardPatience outlasts an election and a short stall. A caller gives up as soon as a deletion has a problem.
	shardPatience = 15 * time.Second
	// maxPurges is how many jobs have their blobs removed at once.
	maxPurges = 8
	// deletionLook is how often a delete call looks whether it is done.
	deletionLook = 10 * time.Millisecond
)

var everyRemnant = []api.Remnant{api.Dealing, api.JobKey, api.Documents, api.Archive}

// delete records the deletion, which purgeDeleted carries out, and waits a little for that.
func (c *caller) delete(ctx context.Context, ref api.JobRef) (api.Deletion, error) {
	if err := c.recordDeletion(ctx, ref.Job, true); err != nil {
		return api.Deletion{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, awaitWithin)
	defer cancel()
	for {
		if deletion := c.directory.deletion(ref.Job); len(deletion.Pending) == 0 || !sleep.For(ctx, deletionLook) {
			return deletion, nil
		}
	}
}

// deleteRuns saves no run's charges if the documents go too, so it works on a store that is full.
// If it is cut short, the documents cannot be run again.
func (c *caller) deleteRuns(ctx context.Context, request api.DeleteRunsRequest) (api.None, error) {
	bound, _, err := c.find(request.Job)
	if err != nil {
		return api.None{}, err
	}
	var runs []directory.Job
	c.directory.inspect(func(state *directory.State) { runs = state.Runs(bound.Order.Input()) })
	named := append(request.Reruns, request.Job)
	inputStays := slices.ContainsFunc(runs, func(run directory.Job) bool { return !run.Place.Gone() && !slices.Contains(named, run.Order.ID) })
	for _, id := range named {
		if !slices.ContainsFunc(runs, func(run directory.Job) bool { return run.Order.ID == id }) {
			return api.None{}, api.Errorf(api.Invalid, "job %s is no run of the documents of job %s", id, request.Job)
		}
	}
	for i := 0; i < len(named) && err == nil; i++ {
		err = c.recordDeletion(ctx, named[i], inputStays)
	}
	return api.None{}, err
}

func (c *caller) recordDeletion(ctx context.Context, id ident.Job, keepCharges bool) error {
	bound, _, err := c.find(id)
	if err == nil && keepCharges {
		err = c.outliveDeletion(ctx, &bound)
	}
	if err != nil {
		return err
	}
	command := directory.Delete{Job: id, Registered: true, Uploading: c.mayBeUploading(ctx, &bound)}
	c.releaseBeforeDeletion(ctx, &bound)
	if _, err = c.directory.commit(ctx, directory.Command{Delete: &command}, nil); err == nil {
		c.directory.nudgePurges()
	}
	return err
}

// deletion says what is left of a deleted job.
func (d *localDirectory) deletion(id ident.Job) (deletion api.Deletion) {
	var j directory.Job
	var saved uint64
	d.inspect(func(state *directory.State) { j, _ = state.Job(id); saved = state.LastSaved() })
	if j.Place == directory.Deleting {
		deletion.Pending = everyRemnant
		if known, ok := d.purges.Load(id); ok {
			deletion = known.(api.Deletion)
		}
	}
	if saved < j.Noted {
		deletion.Pending = append(slices.Clip(deletion.Pending), api.Record)
		if fault := d.registerFault.Load(); fault != nil {
			deletion.Problem = cmp.Or(deletion.Problem, (*fault).Error())
		}
	}
	return deletion
}

func (d *localDirectory) nudgePurges() {
	select {
	case d.deleted <- struct{}{}:
	default:
	}
}

// purgeDeleted removes what deleted jobs have left, however long that takes, for as long as this node leads.
func (s *Server) purgeDeleted(ctx context.Context, d *localDirectory) {
	var purging sync.WaitGroup
	defer purging.Wait()
	purging.Go(func() { s.sweepLeftovers(ctx, d) })
	slots := semaphore.NewWeighted(maxPurges)
	for {
		var deleting []directory.Job
		d.inspect(func(state *directory.State) {
			for j := range state.AllJobs() {
				if j.Place == directory.Deleting {
					deleting = append(deleting, *j)
				}
			}
		})
		for _, j := range deleting {
			if _, begun := d.purges.LoadOrStore(j.Order.ID, api.Deletion{Pending: everyRemnant}); !begun {
				purging.Go(func() { s.purge(ctx, d, j, slots) })
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-d.deleted:
		case <-time.After(sweepEvery):
		}
	}
}

// purge removes a deleted job's blobs, once its shard neither deals nor archives it. If it was being uploaded,
// it does that again when the last pack has had time to arrive.
func (s *Server) purge(ctx context.Context, d *localDirectory, j directory.Job, slots *semaphore.Weighted) {
	id := j.Order.ID
	defer d.purges.Delete(id)
	for warned := false; ctx.Err() == nil; sleep.For(ctx, purgeRetry) {
		left, err := everyRemnant, s.awaitDropped(ctx, d, &j)
		if err == nil && slots.Acquire(ctx, 1) == nil {
			left, err = s.removeBlobs(ctx, id)
			slots.Release(1)
		}
		if len(left) == 0 {
			if err = s.removeLateCharges(ctx, d, &j); err != nil {
				left = []api.Remnant{api.Archive}
			}
		}
		if len(left) == 0 && j.Uploading {
			d.purges.Store(id, api.Deletion{Pending: []api.Remnant{api.Documents}})
			j.Uploading = !sleep.For(ctx, lastPackAfter-purgeRetry)
			continue
		}
		if len(left) == 0 {
			if _, err = d.commit(ctx, directory.Command{Delete: &directory.Delete{Job: id, Purged: true}}, nil); err == nil {
				return
			}
			left = []api.Remnant{api.Record}
		}
		if ctx.Err() != nil {
			return
		}
		if d.purges.Store(id, api.Deletion{Pending: left, Problem: err.Error()}); !warned {
			s.Logger.Warn("cannot finish deleting a job, and will keep trying", "job", id, "pending", left, "error", err)
			warned = true
		}
	}
}

func (s *Server) awaitDropped(ctx context.Context, d *localDirectory, j *directory.Job) error {
	waiting, stopWaiting := context.WithTimeout(ctx, shardPatience)
	defer stopWaiting()
	if err := d.awaitShard(waiting, j.Shard, j.Dropped); err != nil || j.Dropped == 0 {
		return err
	}
	if _, err := archivedRPC.call(waiting, s.Mesh, j.Shard, query{Job: j.Order.ID, Shard: j.Shard}); err != nil {
		return fmt.Errorf("shard %d may still be writing the job's archive", j.Shard)
	}
	return nil
}

// removeBlobs tries each kind of a job's blobs, and returns those that may be left, with the first error.
func (s *Server) removeBlobs(ctx context.Context, id ident.Job) (left []api.Remnant, failure error) {
	ctx, cancel := headway.Within(ctx, storePatience)
	defer cancel()
	note := func(remnant api.Remnant, err error) {
		if err != nil {
			left, failure = append(left, remnant), cmp.Or(failure, err)
		}
	}
	note(api.JobKey, s.destroyEveryKey(ctx, id))
	note(api.Documents, s.Blobs.DeletePrefix(ctx, pack.Prefix(id)))
	note(api.Archive, cmp.Or(s.Blobs.DeletePrefix(ctx, archivePrefix(id)), s.Blobs.DeletePrefix(ctx, chargesPrefix(id)), s.Blobs.DeletePrefix(ctx, sparePrefix(id))))
	return left, failure
}
