package control

import (
	"context"

	"capline/internal/ledger/directory"
	"capline/internal/ledger/dirlog"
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

// enforceAfterRestore comes before a call is served. Restored ledgers start with no list of placers, and admit any that has
// a certificate, so that callers can be told why they must wait. That must end before the first answer leaves.
func (s *Server) enforceAfterRestore(ctx context.Context, d *dirlog.Log) error {
	if s.placersEnforced.Load() {
		return nil
	}
	var restored bool
	d.Inspect(func(state *directory.State) { restored = state.LastInheriting() > 0 })
	if restored {
		if err := s.PublishPlacers(context.WithoutCancel(ctx)); err != nil {
			return api.Errorf(api.Unavailable, "the restored ledgers do not yet know which placers to admit: %v", err)
		}
	}
	s.placersEnforced.Store(true)
	return nil
}
