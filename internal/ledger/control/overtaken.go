package control

import (
	"context"
	"slices"

	"capline/internal/ledger/directory"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// The cluster removes blobs itself: a deleted job's, and a run's charges once a later run's include them. It does that, and a shard
// drops a job, only after the directory has recorded why. So what a call misses is lost only if the directory then gives no reason.

var errOvertaken = api.Errorf(api.Unavailable, "a run of the job's documents has just ended or been deleted")

func errDeleted(id ident.Job) error { return api.Errorf(api.NotFound, "job %s was deleted", id) }

// unlessOvertaken takes the outcome of a read of a run's blobs. It passes a loss on only if the cluster cannot have removed them.
func (c *caller) unlessOvertaken(ctx context.Context, run *directory.Job, missed error) error {
	if !isLostRecord(missed) {
		return missed
	}
	var upload ident.Job
	c.directory.Inspect(func(state *directory.State) { upload = state.WholeID(run.Order.Input()) })
	for _, input := range c.deletingRuns.Range { // The reruns go first, and leave no charges.
		if input == upload {
			return errOvertaken
		}
	}
	var runs []directory.Job
	if err := c.directory.Barrier(ctx, func(state *directory.State) { runs = state.Runs(run.Order.Input()) }); err != nil {
		return err
	}
	at := slices.IndexFunc(runs, func(j directory.Job) bool { return j.Order.ID == run.Order.ID })
	switch {
	case at < 0:
		return missed
	case !slices.ContainsFunc(runs, func(j directory.Job) bool { return !j.Place.Gone() }):
		return errDeleted(upload)
	case runs[at].Place.Gone() != run.Place.Gone(), slices.ContainsFunc(runs[at+1:], func(j directory.Job) bool { return j.Dropped > c.version }):
		return errOvertaken
	}
	return missed
}
