package placer

import (
	"context"
	"errors"
	"fmt"

	"capline/internal/proto/api/ticket"
)

// askLeave asks the ledgers whether a blob may be added to its job.
func (r *relay) askLeave(ctx context.Context, upload ticket.Upload) error {
	err := errUnlinked
	for _, ledger := range r.candidates() {
		asking, cancel := context.WithCancel(ctx)
		stop := context.AfterFunc(ledger.ctx, cancel)
		err = ticket.AskLeave(asking, r.client, ledger.address, upload)
		stop()
		cancel()
		if err == nil || errors.Is(err, ticket.ErrClosed) {
			return err
		}
	}
	return fmt.Errorf("the ledgers have not allowed the upload yet: %w", err)
}
