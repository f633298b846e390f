package control

import "context"

// ReportSecondHistory has the directory stop the cluster, on this ledger's proof of a rollback.
func (s *Server) ReportSecondHistory(ctx context.Context, generation uint32) error {
	return s.feed.ReportSecondHistory(ctx, generation)
}
