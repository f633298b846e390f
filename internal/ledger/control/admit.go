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

// admit binds a new job of the caller's with all its slices, if there is room for it. It fills in their orders' customer, owners and wrapped secret.
// The job exists only once the register has it, so no restore can miss a job that has given out a key.
func (c *caller) admit(ctx context.Context, bind directory.Bind, params []byte, unread []ident.Job, secret keys.JobSecret, input ...keys.JobSecret) error {
	order := &bind.Order
	if err := checkParams(order.Terms, params, secret, input); err != nil {
		return err
	}
	bind.Customer, bind.Registered = c.id, true
	orders := []*job.Order{order}
	for i := range bind.Later {
		orders = append(orders, &bind.Later[i].Order)
	}
	var outcome directory.Outcome
	err := c.admitWithLists(ctx, orders, func(ctx context.Context, shards []ident.Shard) (err error) {
		bind.Shard = shards[0]
		for i := range bind.Later {
			bind.Later[i].Shard = shards[i+1]
		}
		var tenures []func() error
		for i := 0; i < len(orders) && err == nil; i++ {
			checkTenure, done := c.sweeper.NoteKeying(ctx, c.directory, orders[i].ID)
			defer done()
			orders[i].WrappedSecret, err = c.Vault.WrapWithParams(ctx, params, secret.Slice(i), secretsOfSlice(input, i)...)
			tenures = append(tenures, checkTenure)
		}
		if err == nil { // This ends those jobs' reruns for good, so it comes last.
			err = c.releaseAll(ctx, unread)
		}
		for _, checkTenure := range tenures {
			err = cmp.Or(err, checkTenure())
		}
		if err == nil {
			outcome, err = c.directory.Commit(ctx, directory.Command{Bind: &bind}, nil)
		}
		return err
	})
	if err != nil {
		return err
	}
	if outcome.New {
		whole := order.Slice.Whole(order.Terms)
		c.Logger.Info("job submitted", "job", order.ID, "customer", c.name, "groups", whole.Groups, "cap", whole.Cap, "slices", len(orders))
	}
	if saved, err := c.directory.AwaitSaved(ctx, outcome.Unsaved); saved || err != nil {
		return err
	}
	return api.Errorf(api.Unavailable, "the job is admitted, and starts once the blob store has recorded it: %v", c.directory.Fault())
}

// secretsOfSlice takes that of a rerun's input, or none.
func secretsOfSlice(input []keys.JobSecret, index int) (own []keys.JobSecret) {
	for _, secret := range input {
		own = append(own, secret.Slice(index))
	}
	return own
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
	order := &job.Order{ID: request.Job, Terms: request.Terms, InputBytes: min(request.InputBytes, pack.MaxPacks*pack.MaxBytes)}
	if f := request.Terms.Function; !f.IsBuiltIn() { // A manifest alone is too small to be worth a wait for the store.
		order.HeaderBytes, err = c.headerBytes(ctx, request.Job, f.Data, map[string]int64{})
		if err != nil {
			return api.None{}, err
		}
	}
	orders := []*job.Order{order}
	if len(request.Cut) > 0 {
		if err := request.Terms.CheckCut(request.Cut); err != nil {
			return api.None{}, api.Errorf(api.Invalid, "%v", err)
		}
		orders = likelySlices(order, request.Cut)
	}
	return api.None{}, c.admitWithLists(ctx, orders, func(context.Context, []ident.Shard) error { return nil })
}

// likelySlices takes the groups, which are shuffled, to be of even size.
func likelySlices(whole *job.Order, cut job.Cut) (orders []*job.Order) {
	for i, groups := range cut {
		share := float64(groups) / float64(whole.Terms.Groups)
		orders = append(orders, &job.Order{
			ID: whole.ID, Slice: cut.Slice(whole.ID, whole.Terms, i), InputBytes: uint64(share * float64(whole.InputBytes)),
			Terms: whole.Terms.OfSlice(groups, uint64(share*float64(whole.Terms.Documents))),
		})
	}
	orders[0].HeaderBytes = whole.HeaderBytes
	return orders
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
