package control

import (
	"context"
	"errors"

	"capline/internal/ledger/directory"
	"capline/internal/proto/ident"
)

// isListStored is false while an open job's own list is being sent. Those parts count only by their first, and are too many for the log.
func (c *caller) isListStored(ctx context.Context, id ident.Job) (bool, error) {
	stored, err := c.storedLists(ctx)
	return stored.lists[id] != ident.Hash{}, err
}

// addPart stores a later part of an open job's list by way of the directory, which checks the token.
// A customer has one place there, so it first finishes any part that is in it.
func (c *caller) addPart(ctx context.Context, part directory.Part) error {
	for {
		err := c.holdPart(ctx, part)
		if err == nil {
			if err = c.storePart(ctx, part.Key, part.Sealed); err == nil {
				_ = c.holdPart(ctx, directory.Part{Key: part.Key}) // The call has had its effect, and the next one makes room.
			}
			return err
		} else if !errors.Is(err, directory.ErrConflict) {
			return err
		}
		if other := c.heldPart(); other.Key != "" {
			if err = c.storePart(ctx, other.Key, other.Sealed); err == nil {
				err = c.holdPart(ctx, directory.Part{Key: other.Key})
			}
			if err != nil {
				return err
			}
		}
	}
}

func (c *caller) holdPart(ctx context.Context, part directory.Part) error {
	_, err := c.directory.Commit(ctx, directory.Command{Part: &directory.HoldPart{Customer: c.id, Part: part}}, nil)
	return err
}

func (c *caller) heldPart() (part directory.Part) {
	c.directory.Inspect(func(state *directory.State) { part = state.HeldPart(c.id) })
	return part
}
