package sweep

import (
	"context"

	"capline/internal/ledger/archive"
	"capline/internal/proto/ident"
)

// removeStrandedDeposit looks on every shelf, since a customer's number may have changed in the restore.
func (s *Sweeper) removeStrandedDeposit(ctx context.Context, id ident.Job) error {
	for key, err := range s.Blobs.Traces(ctx, archive.ShelvesFolder+s.root().String()) {
		if err != nil {
			return err
		} else if prefix, of, found := archive.DepositOfKey(key); found && of == id {
			return s.Blobs.DeletePrefix(ctx, prefix)
		}
	}
	return nil
}
