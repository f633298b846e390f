package control

import (
	"context"
	"slices"

	"capline/internal/kernel/roster"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/dirlog"
	"capline/internal/proto/api"
)

func (c *caller) merge(ctx context.Context, request api.MergeRequest) (reply api.MergeReply, err error) {
	if err := checkBatch(request.Names, 0); err != nil {
		return reply, err
	}
	if request.DryRun {
		return api.JoinPreview(func(from int) (api.PreviewPage, error) {
			return c.previewMerge(ctx, api.PreviewRequest{Names: request.Names, From: from})
		})
	}
	command := directory.Merge{Seen: c.seen, Names: request.Names, Dated: true, ByOwner: true}
	var merge roster.Merge
	describe := func(state *directory.State) {
		if merge, err = state.Resolve(command); err == nil {
			reply.Names = state.Names(state.Union(merge))
		}
	}
	c.directory.Inspect(describe)
	if err != nil {
		return reply, err
	}
	outcome, err := c.directory.Commit(ctx, directory.Command{Merge: &command}, nil)
	if err != nil {
		return reply, err
	}
	c.directory.Inspect(describe)
	behind, err := c.directory.AwaitAcknowledged(ctx, outcome.Version)
	reply.Acknowledged = err == nil && behind == nil
	if behind != nil {
		reply.Pending, reply.Unsaved = behind.Shards, behind.Unsaved
	}
	c.Logger.Info("owners merged", "by", c.name, "owner", reply.Names[0], "enrollments", len(reply.Names), "acknowledged", reply.Acknowledged)
	return reply, err
}

// mergesAtOnce is how many merges are named under one hold of the directory's lock.
const mergesAtOnce = 1000

func (c *caller) merges(ctx context.Context, _ api.None) (api.MergeList, error) {
	c.directory.AwaitFirstSave(ctx)
	return listMerges(c.directory.Inspect), nil
}

func listMerges(inspect func(func(*directory.State))) (list api.MergeList) {
	var records []directory.MergeRecord
	inspect(func(state *directory.State) { records = state.MergeRecords() })
	for some := range slices.Chunk(records, mergesAtOnce) {
		inspect(func(state *directory.State) {
			for _, record := range some {
				list.Merges = append(list.Merges, api.MergeRecord{Names: state.Names(record.Enrollments), Acknowledged: dirlog.Acknowledged(state, record.Version)})
			}
		})
	}
	return list
}
