package control

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"capline/internal/base/together"
	"capline/internal/jobstatus"
	"capline/internal/ledger/directory"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// A sliced is all of a job's slices, in order. A job in one piece is its only one.
type sliced []directory.Job

// slicesOf is find for a call about a whole job, to which a later slice's ID means nothing.
// If some are lost for good, it returns the rest with an error.
func (c *caller) slicesOf(id ident.Job) (all sliced, _ error) {
	c.directory.Inspect(func(state *directory.State) { all = state.Slices(id) })
	switch {
	case len(all) == 0 || !c.sees(&all[0]):
		return nil, errNoJob(id)
	case len(all) != max(1, int(all[0].Order.Slice.Count)):
		return all, api.Errorf(api.Damaged, "a restore has found only %d of the %d slices of job %s, which can only be deleted", len(all), all[0].Order.Slice.Count, id)
	}
	return all, nil
}

// isLive reports whether a shard still has any of them.
func (all sliced) isLive() bool {
	return slices.ContainsFunc(all, func(slice directory.Job) bool { return slice.Place == directory.Live })
}

// whole is the first slice's binding, with the terms and the size of the whole job.
func (all sliced) whole() *directory.Job {
	whole := all[0]
	whole.Order.Terms = whole.Order.Slice.Whole(whole.Order.Terms)
	for _, later := range all[1:] {
		whole.Order.InputBytes += later.Order.InputBytes
	}
	return &whole
}

// join makes one status of the slices' own. It has none of what goes by owner.
func (all sliced) join(own func(i int) job.Status) job.Status {
	if len(all) == 1 {
		return own(0)
	}
	parts := make([]jobstatus.Part, len(all))
	for i := range all {
		parts[i] = jobstatus.Part{Slice: all[i].Order.Slice, Status: own(i)}
	}
	whole := jobstatus.Join(parts)
	if all[0].Order.Rerun != nil && whole.Stored < whole.Terms.Groups { // As in one piece, it has all its earlier charges or none.
		whole.Stored = 0
	}
	return whole
}

// eachSlice visits a job's slices side by side. An error at one stops no other, so that a cancel reaches all that it can.
// It returns the earliest slice's error, so one that all of them share names the job's own ID.
func eachSlice[S ~[]E, E, T any](ctx context.Context, all S, visit func(context.Context, *E) (T, error)) ([]T, error) {
	if len(all) == 1 {
		only, err := visit(ctx, &all[0])
		return []T{only}, err
	}
	values := make([]T, len(all))
	steps := make([]func() error, len(all))
	for i := range all {
		steps[i] = func() (err error) {
			values[i], err = visit(ctx, &all[i])
			return err
		}
	}
	return values, together.Do(steps...)
}

// inWhole gives some of a slice's groups the numbers that they have in its job.
func inWhole(slice job.Slice, own []uint32) []uint32 {
	groups := slices.Clone(own)
	for i := range groups {
		groups[i] += slice.First
	}
	return groups
}

func tallyOf(exposures iter.Seq[job.Exposure]) directory.Tally {
	return directory.PackTally(func(yield func(ident.Enrollment, uint32) bool) {
		exposures(func(e job.Exposure) bool { return yield(e.Owner, e.Groups) })
	})
}

func exposuresIn(tally directory.Tally) iter.Seq[job.Exposure] {
	return func(yield func(job.Exposure) bool) {
		tally.All(func(owner uint32, groups uint64) bool {
			return yield(job.Exposure{Owner: ident.Enrollment(owner), Groups: uint32(groups)})
		})
	}
}

// nameOf is for a message whose numbers are a slice's own.
func nameOf(order *job.Order) string {
	if order.Slice.IsZero() {
		return "job " + order.ID.String()
	}
	return fmt.Sprintf("slice %d of job %s", order.Slice.Index+1, order.Slice.Job)
}
