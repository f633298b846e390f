package control

import (
	"context"

	"capline/internal/ledger/directory"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

// ReportSecondHistory has the directory stop the cluster, on this ledger's proof of a rollback.
func (s *Server) ReportSecondHistory(ctx context.Context, generation uint32) error {
	return s.feed.ReportSecondHistory(ctx, generation)
}

// witness gives no watermark during a muster. That of an old copy, started by mistake, would stop the latest disks when they are put back.
func (s *Server) witness(from ident.Enrollment, beat exchange.Beat) (watermark exchange.Watermark, settled bool) {
	s.Restore.HearWatermark(from, beat)
	s.Vault.ShowWatermark(beat.Latest)
	footing := s.feed.Footing()
	if footing.Serving {
		watermark = s.Vault.Watermark()
	}
	return watermark, footing.Serving && !footing.Doubt.Awaits(from) && (!footing.Inquest || beat.Watermark.Version == 0)
}

// isAwaited reports whether an enrollment's answer would count in a wait that is under way.
func (c *caller) isAwaited(state *directory.State, e ident.Enrollment) bool {
	since, unsure := c.feed.Unsure(c.directory, state)
	return unsure && !state.IsNewcomer(e, since)
}
