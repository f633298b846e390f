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

// lookAgain shows look a directory that has any reason why a call missed something of a job.
func (c *caller) lookAgain(ctx context.Context, j *directory.Job, missed error, look func(*directory.State)) error {
	if api.CodeOf(missed) == api.Damaged {
		if err := c.followRealDeletion(ctx, j); err != nil {
			c.Logger.Warn("cannot tell whether the real cluster has deleted a job", "job", j.Order.ID, "error", err)
		}
	}
	return c.directory.Barrier(ctx, look)
}

// unlessOvertaken takes the outcome of a read of a run's blobs. It passes a loss on only if the cluster cannot have removed them.
func (c *caller) unlessOvertaken(ctx context.Context, run *directory.Job, missed error) error {
	if !isLostRecord(missed) {
		return missed
	}
	for _, input := range c.deletingRuns.Range { // The reruns go first, and leave no charges.
		if input == run.Order.Input() {
			return errOvertaken
		}
	}
	var runs []directory.Job
	if err := c.lookAgain(ctx, run, missed, func(state *directory.State) { runs = state.Runs(run.Order.Input()) }); err != nil {
		return err
	}
	at := slices.IndexFunc(runs, func(j directory.Job) bool { return j.Order.ID == run.Order.ID })
	switch {
	case at < 0:
		return missed
	case !slices.ContainsFunc(runs, func(j directory.Job) bool { return !j.Place.Gone() }):
		return errDeleted(run.Order.Input())
	case runs[at].Place.Gone() != run.Place.Gone(), slices.ContainsFunc(runs[at+1:], func(j directory.Job) bool { return j.Dropped > c.version }):
		return errOvertaken
	}
	return missed
}
