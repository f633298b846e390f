package control

import (
	"cmp"
	"context"

	"capline/internal/base/words"
	"capline/internal/ledger/directory"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/keys"
	"capline/internal/proto/pack"
)

// admit binds a new job of the caller's, if there is room for it. It fills in the order's customer, owners and wrapped secret.
// The job exists only once the register has it, so no restore can miss a job that has given out a key.
func (c *caller) admit(ctx context.Context, bind directory.Bind, params []byte, unread []ident.Job, secret keys.JobSecret, input ...keys.JobSecret) error {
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
		if err == nil { // This ends those jobs' reruns for good, so it comes last.
			err = c.releaseAll(ctx, unread)
		}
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

func (c *caller) releaseAll(ctx context.Context, unread []ident.Job) error {
	for _, id := range unread {
		if released, err := c.release(ctx, api.JobRef{Job: id}); err != nil {
			return err
		} else if !released {
			return api.Errorf(api.Refused, "these documents were not sent, since job %s has some of them, and may have been run again", words.ShortID(id))
		}
	}
	return nil
}

// hasRoom judges a job as admit would, and binds nothing.
func (c *caller) hasRoom(ctx context.Context, request api.RoomRequest) (_ api.None, err error) {
	if err := request.Terms.Validate(); err != nil {
		return api.None{}, api.Errorf(api.Invalid, "%v", err)
	}
	order := &job.Order{ID: request.Job, Customer: c.id, Terms: request.Terms, InputBytes: min(request.InputBytes, pack.MaxPacks*pack.MaxBytes)}
	if f := request.Terms.Function; !f.IsBuiltIn() { // A manifest alone is too small to be worth a wait for the store.
		if order.HeaderBytes, err = c.headerBytes(ctx, request.Job, f.Data, map[string]int64{}); err != nil {
			return api.None{}, err
		}
	}
	c.directory.Inspect(func(state *directory.State) { order.Owners = uint32(len(state.Accounts(directory.Owner))) })
	return api.None{}, c.admitWithLists(ctx, order, func(context.Context, ident.Shard) error { return nil })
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
