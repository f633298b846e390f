package control

import (
	"context"

	"capline/internal/ledger/directory"
)

// TakeCallsWhile keeps this node's directory from acting as the leader unless covered reports true. It comes before RunDirectory.
func (s *Server) TakeCallsWhile(covered func() bool) { s.hosted.Covered = covered }

// AwaitColdStartLogged returns once the directory's log has any muster that is under way.
func (s *Server) AwaitColdStartLogged(ctx context.Context) error {
	return s.feed.AwaitColdStartLogged(ctx)
}

// AwaitsVouch reports whether this node leads a directory that deals nothing until the operator vouches.
func (s *Server) AwaitsVouch() bool {
	return s.leadsDirectoryThat(func(state *directory.State) bool { return state.Proof().Owed() && !state.Proof().Vouched })
}

// IsProven reports whether this node leads a directory that owes no proof of any log's history, and knows of no rollback.
func (s *Server) IsProven() bool {
	return s.leadsDirectoryThat(func(state *directory.State) bool { return !state.Proof().Owed() && !state.IsRolledBack() })
}

func (s *Server) leadsDirectoryThat(holds func(*directory.State) bool) (does bool) {
	if d, err := s.hosted.Leading(); err == nil {
		d.Inspect(func(state *directory.State) { does = holds(state) })
	}
	return does
}
