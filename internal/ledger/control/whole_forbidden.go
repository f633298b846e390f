package control

import (
	"context"
	"slices"

	"capline/internal/ledger/directory"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// A tag that is taken while a job runs makes a finding only if a key leaves after that, and each slice knows only its own keys.
// So one slice may find a forbidden reader where another does not. It is one of the whole run, with all that any slice gave it.

// givenUnderTags returns what a sliced run that requires tags gave to some enrollments, in order, leaving out any slice whose record is lost.
// For any other run it returns nothing, since all of its slices judge alike.
func (c *caller) givenUnderTags(ctx context.Context, run ident.Job, to []ident.Enrollment) ([]uint32, error) {
	var all sliced
	c.directory.Inspect(func(state *directory.State) { all = state.Slices(run) })
	if len(all) < 2 || all[0].Order.Terms.Readers.Require == "" {
		return nil, nil
	}
	parts, err := eachSlice(ctx, all, func(ctx context.Context, slice *directory.Job) ([]uint32, error) {
		groups, err := c.givenByItself(ctx, slice, to)
		if isLostRecord(err) {
			return nil, nil
		}
		return inWhole(slice.Order.Slice, groups), unlessDeleted(err)
	})
	return slices.Concat(parts...), err
}

// givenByItself leaves out the groups that came only from earlier runs.
func (c *caller) givenByItself(ctx context.Context, run *directory.Job, to []ident.Enrollment) ([]uint32, error) {
	if hasRecord(run) {
		_, answer, err := c.ask(ctx, run.Order.ID, query{GivenTo: to, Own: true})
		return answer.Grants.To(to), err
	} else if run.Order.Rerun == nil {
		return nil, nil
	}
	h, err := c.handoutOf(ctx, run)
	if err != nil {
		return nil, err
	}
	return h.Grants.To(to), nil
}

func (c *caller) wholeForbidden(ctx context.Context, all sliced, views []sliceView, bars []job.Bar) (forbidden []job.Overrun, _ error) {
	for i, v := range views {
		own := job.Forbidden(v.status.Overruns)
		for at := range own {
			own[at].Groups = inWhole(all[i].Order.Slice, own[at].Groups)
		}
		forbidden = job.WithForbidden(forbidden, own)
	}
	c.directory.Inspect(func(state *directory.State) {
		for at := range forbidden {
			o := &forbidden[at]
			var runs []ident.Job
			for _, run := range o.Runs {
				if j, _ := state.Job(run); !slices.Contains(runs, j.Order.WholeID()) {
					runs = append(runs, j.Order.WholeID())
				}
			}
			o.Runs, o.Acknowledged = runs, isAcknowledged(*o, bars) || o.Acknowledged && !slices.ContainsFunc(bars, barOf(*o))
		}
	})
	for at := range forbidden {
		o := &forbidden[at]
		runs := o.Runs
		if len(runs) == 0 { // A job with no other run does not name itself.
			runs = []ident.Job{all[0].Order.ID}
		}
		for _, run := range runs {
			groups, err := c.givenUnderTags(ctx, run, o.Enrollments)
			if err != nil {
				return nil, err
			}
			o.Groups = slices.Compact(slices.Sorted(slices.Values(append(groups, o.Groups...))))
		}
	}
	return forbidden, nil
}
