package results

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"capline/internal/customer/jobdir"
	"capline/internal/proto/api"
)

// A settledRun is some groups that one slice settled in a row, and in one instalment.
type settledRun struct {
	instalment uint32
	results    []SealedResult
}

// settledInOrder yields the groups that were settled after some positions, one for each slice, and moves those along.
// The order is that of [api.CloseInstalment], so it is the same for every reader, whenever it reads.
func (rd *Reader) settledInOrder(ctx context.Context, j *jobdir.Job, at []api.Position, hasEnded bool) iter.Seq2[[]SealedResult, error] {
	type hand struct {
		settledRun
		next func() (settledRun, error, bool)
	}
	return func(yield func([]SealedResult, error) bool) {
		all := j.Slices()
		var before *uint32
		if len(all) > 1 && !hasEnded {
			next, err := api.CloseInstalment.Call(ctx, rd.caller, api.JobRef{Job: j.ID()})
			if before = &next; err != nil {
				yield(nil, err)
				return
			} else if next == 0 {
				return
			}
		}
		hands := make([]*hand, len(all))
		for i, s := range all {
			next, stop := iter.Pull2(rd.settledRuns(ctx, j, s, &at[i], before))
			defer stop()
			hands[i] = &hand{next: next}
		}
		// A hand keeps its instalment until it has a later run, so an empty one comes up before any run that could follow its next.
		for len(hands) > 0 {
			h := slices.MinFunc(hands, func(a, b *hand) int { return cmp.Compare(a.instalment, b.instalment) })
			if len(h.results) > 0 && !yield(h.results, nil) {
				return
			}
			var err error
			var more bool
			h.settledRun, err, more = h.next()
			if err != nil {
				yield(nil, err)
				return
			} else if !more {
				hands = slices.DeleteFunc(hands, func(other *hand) bool { return other == h })
			}
		}
	}
}

// settledPages yields all the groups that one slice has settled, in that order.
func (rd *Reader) settledPages(ctx context.Context, j *jobdir.Job, s jobdir.Slice) iter.Seq2[[]SealedResult, error] {
	return func(yield func([]SealedResult, error) bool) {
		for run, err := range rd.settledRuns(ctx, j, s, new(api.Position), nil) {
			if !yield(run.results, err) {
				return
			}
		}
	}
}

// settledRuns yields what one slice has settled after a position and before an instalment, and moves the position along.
// A position is at the start of the job or of an instalment, or at the slice's end.
func (rd *Reader) settledRuns(ctx context.Context, j *jobdir.Job, s jobdir.Slice, at *api.Position, before *uint32) iter.Seq2[settledRun, error] {
	return func(yield func(settledRun, error) bool) {
		var instalment uint32
		for more := true; more; {
			reply, err := api.Settled.Call(ctx, rd.caller, api.SettledRequest{Job: s.ID, After: *at, Before: before, Partial: isPartial(ctx)})
			var page []SealedResult
			if err == nil {
				page, err = readSettled(j, s, reply)
			}
			if err != nil {
				yield(settledRun{}, err)
				return
			}
			var from uint32
			for _, start := range reply.Starts {
				if !yield(settledRun{instalment, page[from:start.Results]}, nil) {
					return
				}
				instalment, from = start.Instalment, start.Results
			}
			if !yield(settledRun{instalment, page[from:]}, nil) {
				return
			}
			*at, more = reply.Next, reply.More
		}
	}
}

func readSettled(j *jobdir.Job, s jobdir.Slice, reply api.SettledPage) ([]SealedResult, error) {
	page, err := appendPage(nil, reply.Page)
	if err == nil {
		err = renumber(page, s)
	}
	for i := 0; i < len(page) && err == nil; i++ {
		err = checkIsGroup(j, page[i].Task)
	}
	var from uint32
	for _, start := range reply.Starts {
		if err == nil && (start.Results < from || int64(start.Results) > int64(len(page))) {
			err = api.Errorf(api.Damaged, "the cluster says that an instalment begins outside its page of results")
		}
		from = start.Results
	}
	return page, err
}
