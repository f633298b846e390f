package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/ledger/archive"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/rpc"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/pack"
)

// deletionLook is how often a delete call looks whether it is done.
const deletionLook = 10 * time.Millisecond

// delete records the deletion, which purgeDeleted carries out, and waits a little for that.
func (c *caller) delete(ctx context.Context, ref api.JobRef) (api.Deletion, error) {
	if err := c.recordDeletion(ctx, ref.Job, true); err != nil {
		return api.Deletion{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, rpc.AwaitWithin)
	defer cancel()
	for {
		if deletion := c.deletionOf(ref.Job); len(deletion.Pending) == 0 || !sleep.For(ctx, deletionLook) {
			return deletion, nil
		}
	}
}

// deletionOf says what is left of any of a deleted job's slices.
func (c *caller) deletionOf(id ident.Job) (whole api.Deletion) {
	all, _ := c.slicesOf(id) // The deletion has found them.
	for _, slice := range all {
		own := c.sweeper.Deletion(c.directory, slice.Order.ID)
		whole.Problem = cmp.Or(whole.Problem, own.Problem)
		for _, remnant := range own.Pending {
			if !slices.Contains(whole.Pending, remnant) {
				whole.Pending = append(whole.Pending, remnant)
			}
		}
	}
	return whole
}

// deleteRuns saves no run's charges if the documents go too, so it works on a store that is full.
// If it is cut short, the documents cannot be run again.
func (c *caller) deleteRuns(ctx context.Context, request api.DeleteRunsRequest) (api.None, error) {
	bound, _, err := c.find(request.Job)
	if err != nil {
		return api.None{}, err
	}
	var runs []directory.Job
	c.directory.Inspect(func(state *directory.State) { runs = state.Runs(bound.Order.Input()) })
	named := append(request.Reruns, request.Job)
	inputStays := slices.ContainsFunc(runs, func(run directory.Job) bool { return !run.Place.Gone() && !slices.Contains(named, run.Order.ID) })
	for _, id := range named {
		if !slices.ContainsFunc(runs, func(run directory.Job) bool { return run.Order.ID == id }) {
			return api.None{}, api.Errorf(api.Invalid, "job %s is no run of the documents of job %s", id, request.Job)
		}
	}
	if !inputStays {
		c.deletingRuns.Store(c, bound.Order.Input())
		defer c.deletingRuns.Delete(c)
		c.releaseBeforeReruns(ctx, runs)
	}
	for i := 0; i < len(named) && err == nil; i++ {
		err = c.recordDeletion(ctx, named[i], inputStays)
	}
	return api.None{}, err
}

// releaseBeforeReruns is releaseBeforeDeletion for an upload that goes with all of its runs. Only their records tell that nobody read it.
func (c *caller) releaseBeforeReruns(ctx context.Context, runs []directory.Job) {
	ctx, cancel := context.WithTimeout(ctx, releaseWithin)
	defer cancel()
	if len(runs) < 2 {
		return
	}
	latest := api.JobRef{Job: runs[len(runs)-1].Order.ID}
	if status, err := c.status(ctx, latest); err != nil || status.Grants > 0 {
		return
	}
	if _, err := c.cancel(ctx, latest); err == nil {
		c.releaseBeforeDeletion(ctx, &runs[0])
	}
}

func (c *caller) recordDeletion(ctx context.Context, id ident.Job, keepCharges bool) error {
	all, err := c.slicesOf(id)
	if len(all) == 0 {
		return err
	}
	each, err := eachSlice(ctx, all, func(ctx context.Context, slice *directory.Job) (d directory.Delete, err error) {
		if keepCharges {
			d.Handout, err = c.outliveDeletion(ctx, slice)
		}
		d.Job, d.Uploading = slice.Order.ID, err == nil && c.mayBeUploading(ctx, slice)
		return d, err
	})
	if err != nil {
		return err
	}
	command := each[0]
	command.Registered, command.Later = true, each[1:]
	c.releaseBeforeDeletion(ctx, &all[0])
	if _, err = c.directory.Commit(ctx, directory.Command{Delete: &command}, nil); err == nil {
		c.sweeper.NoteDeletion()
	}
	return err
}

// outliveDeletion ends an input's latest rerun, and saves its charges, so that deleting it gives no owner a new budget.
// Any rerun leaves its handout, so that deleting it changes no finding.
func (c *caller) outliveDeletion(ctx context.Context, j *directory.Job) (handoutBytes int64, err error) {
	var runs []directory.Job
	c.directory.Inspect(func(state *directory.State) { runs, err = state.Runs(j.Order.Input()), state.CheckUnneeded(j) })
	if err != nil || j.Order.Rerun == nil || j.Place.Gone() {
		return 0, err
	}
	isLatest := runs[len(runs)-1].Order.ID == j.Order.ID
	if isLatest {
		_, _, err = c.ask(ctx, j.Order.ID, c.cancelling(j.Order.ID))
	}
	if err == nil {
		handoutBytes, err = c.Archives.SecureHandout(ctx, c.directory, &j.Order)
	}
	if isLatest && (err == nil || errors.Is(err, archive.ErrUnknownCharges)) {
		_, err = c.Archives.SecureCharges(ctx, c.directory, j.Order.Input(), j.Order.ID)
	}
	if errors.Is(err, archive.ErrUnknownCharges) || api.CodeOf(err) == api.Damaged {
		return handoutBytes, nil // Nothing can follow the run, whether it is deleted or not.
	} else if code := api.CodeOf(err); err != nil && (code == "" || code == api.Unavailable) {
		return 0, fmt.Errorf("the rerun is not deleted until the blob store has its record of who read what, or job %s is deleted --with-reruns: %w", j.Order.Input(), err)
	}
	return handoutBytes, err
}

// mayBeUploading reports whether a placer may have a pack of a job to store. It asks the store, which knows after a restore too.
func (s *Server) mayBeUploading(ctx context.Context, j *directory.Job) bool {
	if a := j.Archive; j.Place.Gone() || j.Order.Rerun != nil || a != nil && a.Status != nil && a.Status.State == job.Finished {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, rpc.AwaitWithin)
	defer cancel()
	manifest, err := s.loadManifest(ctx, j.Order.ID, j.Order.Manifest)
	if err != nil {
		return true // Also if it is missing: a placer may have seen it just before the store lost it.
	}
	missing := len(manifest.Packs)
	for _, err := range s.Blobs.List(ctx, pack.Prefix(j.Order.ID)+"/"+string(pack.Packs)) {
		if err != nil {
			return true
		}
		missing--
	}
	return missing > 0
}
