package control

import (
	"context"
	"fmt"
	"strings"

	"capline/internal/ledger/directory"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// measureLists returns what one job's list takes, and the caller's others. They outlast their jobs and restores, so only the store knows.
func (c *caller) measureLists(ctx context.Context, id ident.Job) (own, others int64, _ error) {
	name := id.String()
	for info, err := range c.Blobs.List(ctx, string(c.shelf())) {
		switch {
		case err != nil:
			return 0, 0, fmt.Errorf("the blob store does not give the lists of documents that were sent: %w", err)
		case strings.Contains(info.Key, name):
			own += info.Size
		default:
			others += info.Size
		}
	}
	return own, others, nil
}

// admitWithLists is Room.Admit for the caller, and fills in the orders' customer and owners.
// Between two measures a part counts each time that it is sent, so only a new one may refuse a job.
func (c *caller) admitWithLists(ctx context.Context, orders []*job.Order, bind func(context.Context, []ident.Shard) error) error {
	c.directory.Inspect(func(state *directory.State) {
		for _, order := range orders {
			order.Customer, order.Owners = c.id, uint32(len(state.Accounts(directory.Owner)))
		}
	})
	if !c.Room.KnowsListsFit(c.directory, orders...) {
		own, others, err := c.measureLists(ctx, orders[0].ID)
		if err != nil {
			return err
		}
		c.Room.NoteLists(c.id, others)
		defer c.Room.AddToLists(c.id, own) // It is stored already, so refusing its own job for it would save nothing.
	}
	return c.Room.Admit(ctx, c.directory, orders, bind)
}
