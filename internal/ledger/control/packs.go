package control

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"capline/internal/kernel"
	"capline/internal/ledger/follow"
	"capline/internal/proto/api"
	"capline/internal/proto/pack"
)

// checksAtOnce is how many of one call's packs are looked for in the store at a time.
const checksAtOnce = 16

// store records packs once it has seen them in the blob store. A placer's word that it stored one is not enough,
// since owners are charged for a group as soon as it is dealt.
func (c *caller) store(ctx context.Context, request api.StoreRequest) (api.JobStatus, error) {
	if len(request.Packs) > api.MaxStoredPacks {
		return api.JobStatus{}, api.Errorf(api.Invalid, "the call lists %d packs, and the limit is %d", len(request.Packs), api.MaxStoredPacks)
	}
	bound, _, err := c.find(request.Job)
	if err != nil {
		return api.JobStatus{}, err
	}
	if bound.Place.Gone() {
		return api.JobStatus{}, errDeleted(request.Job)
	}
	var steps kernel.Entry
	checks, checking := errgroup.WithContext(ctx)
	checks.SetLimit(checksAtOnce)
	for _, p := range request.Packs {
		steps = steps.Store(request.Job, p.First, p.Groups, p.Hash)
		checks.Go(func() error {
			return pack.Layout{Job: request.Job, First: p.First, Groups: p.Groups}.CheckStored(checking, c.Blobs)
		})
	}
	if err := checks.Wait(); errors.Is(err, pack.ErrInvalid) {
		return api.JobStatus{}, api.Errorf(api.Incomplete, "%v", err)
	} else if err != nil {
		return api.JobStatus{}, err
	}
	q := query{Steps: steps}
	if len(request.Packs) > 0 && request.Packs[0].First == 0 && !bound.Order.Terms.Function.IsBuiltIn() {
		first := pack.Layout{Job: request.Job, Groups: request.Packs[0].Groups}
		q.RecordBytes, err = follow.RecordBytes(ctx, c.Blobs, first.Key(), first.Groups)
		if err != nil {
			return api.JobStatus{}, err
		}
	}
	status, _, err := c.statusOfSlice(ctx, request.Job, q)
	return status, err
}
