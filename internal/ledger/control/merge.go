package control

import (
	"context"
	"slices"

	"capline/internal/kernel/roster"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/dirlog"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

func (c *caller) merge(ctx context.Context, request api.MergeRequest) (reply api.MergeReply, err error) {
	if err := checkBatch(request.Names, 0); err != nil {
		return reply, err
	}
	command := directory.Merge{Seen: c.seen, Names: request.Names}
	var merge roster.Merge
	describe := func(state *directory.State) {
		if merge, err = state.Resolve(command); err == nil {
			reply.Names = state.Names(state.Union(merge))
		}
	}
	if c.directory.Inspect(describe); err != nil {
		return reply, err
	}
	if request.DryRun {
		reply.Effects, err = c.preview(ctx, merge)
		return reply, err
	}
	outcome, err := c.directory.Commit(ctx, directory.Command{Merge: &command}, nil)
	if err != nil {
		return reply, err
	}
	c.directory.Inspect(describe)
	behind, err := c.directory.AwaitAcknowledged(ctx, outcome.Version)
	if reply.Acknowledged = err == nil && behind == nil; behind != nil {
		reply.Pending, reply.Unsaved = behind.Shards, behind.Unsaved
	}
	c.Logger.Info("owners merged", "by", c.name, "owner", reply.Names[0], "enrollments", len(reply.Names), "acknowledged", reply.Acknowledged)
	return reply, err
}

// preview works out what a merge would do to every job, the ended ones too.
func (c *caller) preview(ctx context.Context, merge roster.Merge) ([]api.JobEffect, error) {
	var ids []ident.Job
	c.directory.Inspect(func(state *directory.State) {
		union := state.Union(merge)
		mayHaveRead := func(run directory.Job) bool { return state.MayHaveRead(&run, union) }
		for j := range c.visibleJobs(state) {
			if (j.Place == directory.Live || j.Place == directory.Archived) && slices.ContainsFunc(state.Runs(j.Order.Input()), mayHaveRead) {
				ids = append(ids, j.Order.ID)
			}
		}
	})
	effects, err := eachJob(ctx, ids, func(ctx context.Context, id ident.Job) (api.JobEffect, error) {
		bound, found, err := c.ask(ctx, id, query{Preview: merge})
		effect := api.JobEffect{Job: id, Name: bound.Name, State: found.Status.State, MergeEffect: found.Effect}
		if soFar := found.Status.Terms.CapInForce(true, found.Status.Stored); !effect.State.Ended() && soFar < effect.Cap {
			effect.CapSoFar = &soFar
		}
		if err == nil {
			effect.Exposure, err = c.exposureInLaterRuns(ctx, &bound, merge, effect.Exposure)
		}
		switch api.CodeOf(err) {
		case api.NotFound:
			return effect, nil
		case api.Damaged:
			effect.Problem, err = err.Error(), nil
		}
		c.directory.Inspect(func(state *directory.State) {
			effect.Customer = state.Account(directory.Customer, bound.Customer).Name
			effect.Forbidden = !state.Admits(bound.Order.Terms.Readers, state.Union(merge))
		})
		return effect, err
	})
	return slices.DeleteFunc(effects, func(e api.JobEffect) bool { return e.Exposure == 0 && e.Problem == "" }), err
}

func (c *caller) merges(ctx context.Context, _ api.None) (list api.MergeList, _ error) {
	c.directory.AwaitFirstSave(ctx)
	c.directory.Inspect(func(state *directory.State) {
		records := state.MergeRecords()
		for _, record := range records[max(0, len(records)-api.MaxPage):] {
			list.Merges = append(list.Merges, api.MergeRecord{Names: state.Names(record.Enrollments), Acknowledged: dirlog.Acknowledged(state, record.Version)})
		}
	})
	return list, nil
}
