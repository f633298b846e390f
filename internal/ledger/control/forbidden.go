package control

import (
	"cmp"
	"context"
	"slices"

	"capline/internal/kernel/roster"
	"capline/internal/ledger/directory"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// forbiddenInOtherRuns gathers what the other runs of a job's documents gave to owners who turned out to be none of their readers.
// merged is the version of the last merge.
func (c *caller) forbiddenInOtherRuns(ctx context.Context, bound *directory.Job, runs []directory.Job, merged uint64) (found []job.Overrun, _ error) {
	var firstMissing *directory.Job
	for _, run := range runs {
		if run.Order.ID == bound.Order.ID || run.Order.Terms.Readers.IsZero() || run.Bound == 0 || run.Bound > c.seen {
			continue
		}
		if run.Place == directory.Live {
			if err := c.directory.AwaitShard(ctx, run.Shard, merged); err != nil {
				return nil, err
			}
		} else if run.Place != directory.Archived {
			firstMissing = cmp.Or(firstMissing, &run)
			continue
		}
		_, answer, err := c.ask(ctx, run.Order.ID, query{})
		if code := api.CodeOf(err); code == api.NotFound {
			return nil, errBeingDeleted
		} else if err != nil && code != api.Damaged {
			return nil, err
		}
		found = append(found, job.Forbidden(answer.Status.Overruns)...)
	}
	if firstMissing == nil {
		return found, nil
	}
	charged, err := c.forbiddenByCharges(ctx, bound, runs, firstMissing)
	return append(found, charged...), err
}

// forbiddenByCharges stands in for runs whose records are gone. Their charges remain, but do not say which run gave what.
// So it goes by the first run's terms, which bind them all, and reports all that such an owner has read.
func (c *caller) forbiddenByCharges(ctx context.Context, bound *directory.Job, runs []directory.Job, firstMissing *directory.Job) (found []job.Overrun, _ error) {
	var shutOut map[ident.Enrollment]bool
	c.directory.Inspect(func(state *directory.State) { shutOut = state.ShutOutSince(firstMissing, runs[0].Order.Terms.Readers) })
	if bound.Place == directory.Lost { // It has only a status, and any run gives the exposures of all.
		bound = &runs[0]
	}
	if len(shutOut) == 0 || bound.Place == directory.Lost {
		return nil, nil
	}
	_, exposures, err := c.exposuresOf(ctx, bound.Order.ID)
	if err != nil {
		return nil, err
	}
	for _, e := range exposures {
		if !shutOut[e.Owner] {
			continue
		}
		var given api.Given
		c.directory.Inspect(func(state *directory.State) { given.Enrollments = state.Union(roster.Merge{e.Owner}) })
		if err := c.givenByLatest(ctx, runs, &given); err != nil {
			return nil, err
		}
		found = append(found, job.Overrun{Owner: e.Owner, Enrollments: given.Enrollments, Groups: given.Groups, Forbidden: true})
	}
	slices.SortFunc(found, func(a, b job.Overrun) int { return cmp.Compare(a.Owner, b.Owner) })
	return found, nil
}
