package control

import (
	"cmp"
	"context"

	"capline/internal/ledger/directory"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/keys"
)

// admit binds a new job of the caller's, if there is room for it. It fills in the order's customer, owners and wrapped secret.
// The job exists only once the register has it, so no restore can miss a job that has given out a key.
func (c *caller) admit(ctx context.Context, bind directory.Bind, params []byte, secret keys.JobSecret, input ...keys.JobSecret) error {
	order := &bind.Order
	if err := checkParams(order.Terms, params, secret, input); err != nil {
		return err
	}
	bind.Customer, bind.Registered, order.Customer = c.id, true, c.id
	c.directory.Inspect(func(state *directory.State) { order.Owners = uint32(len(state.Accounts(directory.Owner))) })
	var outcome directory.Outcome
	err := c.admitWithLists(ctx, order, func(ctx context.Context, shard ident.Shard) (err error) {
		bind.Shard = shard
		checkTenure, done := c.sweeper.NoteKeying(ctx, c.directory, order.ID)
		defer done()
		order.WrappedSecret, err = c.Vault.WrapWithParams(ctx, params, secret, input...)
		if err = cmp.Or(err, checkTenure()); err == nil {
			outcome, err = c.directory.Commit(ctx, directory.Command{Bind: &bind}, nil)
		}
		return err
	})
	if err != nil {
		return err
	}
	if outcome.New {
		c.Logger.Info("job submitted", "job", order.ID, "customer", c.name, "groups", order.Terms.Groups, "cap", order.Terms.Cap)
	}
	if saved, err := c.directory.AwaitSaved(ctx, outcome.Unsaved); saved || err != nil {
		return err
	}
	return api.Errorf(api.Unavailable, "the job is admitted, and starts once the blob store has recorded it: %v", c.directory.Fault())
}

// checkParams refuses parameters that are not those which a job's terms pin.
func checkParams(terms job.Terms, params []byte, secret keys.JobSecret, input []keys.JobSecret) error {
	if err := terms.Function.CheckParams(params); err != nil {
		return api.Errorf(api.Invalid, "%v", err)
	} else if cmp.Or(cmp.Or(input...), secret).Keys().Params(params) != terms.Params {
		return api.Errorf(api.Invalid, "the parameters are not those that the job's manifest names")
	}
	return nil
}
