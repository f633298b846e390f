package control

import (
	"context"
	"slices"

	"capline/internal/ledger/directory"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// doubts are the tasks that a merge has left without independent agreement.
type doubts struct{ dependent, disputed []ident.Task }

// inheritedDoubts are about the groups that a rerun leaves out, whose results are those of the job that it completes.
func (c *caller) inheritedDoubts(ctx context.Context, run *directory.Job) (doubts, error) {
	if run.Order.Rerun == nil || run.Order.Rerun.Completes == (ident.Job{}) {
		return doubts{}, nil
	}
	earlier, found, err := c.ask(ctx, run.Order.Rerun.Completes, query{})
	if code := api.CodeOf(err); code == api.NotFound || code == api.Damaged { // It has no results to doubt.
		return doubts{}, nil
	} else if err != nil {
		return doubts{}, err
	}
	d, err := c.inheritedDoubts(ctx, &earlier)
	d.dependent, d.disputed = slices.Concat(d.dependent, found.Status.Dependent), slices.Concat(d.disputed, found.Status.Disputed)
	if err != nil || len(d.dependent)+len(d.disputed) == 0 {
		return d, err
	}
	// Without the manifest, any of them may be among those that are left out.
	manifest, unread := c.loadManifest(ctx, run.Order.ID, run.Order.Manifest)
	isRedone := func(task ident.Task) bool {
		return task.IsCombine() || unread == nil && !manifest.Skipped.Has(task.Index())
	}
	return doubts{slices.DeleteFunc(d.dependent, isRedone), slices.DeleteFunc(d.disputed, isRedone)}, nil
}
