package control

import (
	"context"

	"capline/internal/ledger/directory"
	"capline/internal/ledger/rpc"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/keys"
)

// mendKeys gives the ledgers the secret of each of a job's running slices again, if the blob store has lost its key.
func (c *caller) mendKeys(ctx context.Context, id ident.Job, request api.SubmitRequest) error {
	all, err := c.slicesOf(id)
	for i := 0; i < len(all) && err == nil; i++ {
		err = c.mendKey(ctx, &all[i], request)
	}
	return err
}

func (c *caller) mendKey(ctx context.Context, bound *directory.Job, request api.SubmitRequest) error {
	id, index := bound.Order.ID, int(bound.Order.Slice.Index)
	if bound.Place != directory.Live {
		return nil
	}
	running, err := c.runningOrder(ctx, id)
	if running == nil {
		return err
	}
	if lost, err := c.Vault.HasLostKey(ctx, running); !lost {
		return err
	}
	var input []keys.JobSecret
	if rerun := bound.Order.Rerun; rerun != nil {
		if input = append(input, keys.JobSecret(request.Input)); input[0].Slice(index).ID() != rerun.Input {
			return api.Errorf(api.Invalid, "the rerun does not fit the documents of job %s", rerun.Input)
		}
	}
	if err := checkParams(bound.Order.Terms, request.Params, keys.JobSecret(request.Secret), input); err != nil {
		return err
	}
	if err := c.Vault.Mend(ctx, request.Params, keys.JobSecret(request.Secret).Slice(index), secretsOfSlice(input, index)...); err != nil {
		return err
	}
	c.Logger.Warn("the blob store had lost a job's key, and its customer has given the secret again", "job", id)
	running, err = c.runningOrder(ctx, id)
	if running == nil && err == nil { // Its shard may have destroyed its keys just before this one came.
		return c.Vault.DestroyKey(ctx, id)
	}
	return err
}

// runningOrder returns a job's order with its wrapped secret, or nil if it has ended.
func (c *caller) runningOrder(ctx context.Context, id ident.Job) (*job.Order, error) {
	ctx, cancel := context.WithTimeout(ctx, rpc.AnswerWithin)
	defer cancel()
	bound, found, err := c.ask(ctx, id, query{WrappedSecret: true})
	if err != nil || found.Status.State.Ended() {
		return nil, err
	}
	bound.Order.WrappedSecret = found.WrappedSecret
	return &bound.Order, nil
}
