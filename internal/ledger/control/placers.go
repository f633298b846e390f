package control

import (
	"context"

	"capline/internal/ledger/directory"
	"capline/internal/proto/api"
)

// enforce comes before a change to an account is acknowledged. Only a placer's needs it, since the others' tokens are checked at each call.
func (s *Server) enforce(ctx context.Context, role directory.Role) error {
	if role != directory.Placer {
		return nil
	}
	// The call may have come through the very placer that this cuts off.
	if err := s.PublishPlacers(context.WithoutCancel(ctx)); err != nil {
		return api.Errorf(api.Unavailable, "the change is recorded, but too few ledgers obey it yet: %v", err)
	}
	return nil
}
