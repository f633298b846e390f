package control

import (
	"context"

	"capline/internal/ledger/releases"
	"capline/internal/proto/api"
)

// OfferReleases adds the calls about releases. It comes before Mount.
func (s *Server) OfferReleases(shelf *releases.Shelf) {
	handle(s.handlers, api.PutReleasePiece, slow, func(_ *caller, ctx context.Context, piece api.ReleasePiece) (api.None, error) {
		return api.None{}, shelf.PutPiece(ctx, piece)
	})
	handle(s.handlers, api.PublishRelease, slow, func(c *caller, ctx context.Context, offer api.Published) (api.None, error) {
		c.Logger.Info("publishing a release for workers", "by", c.name, "archives", len(offer.Sizes))
		return api.None{}, shelf.Publish(ctx, offer)
	})
	handle(s.handlers, api.GetRelease, quick, func(_ *caller, ctx context.Context, _ api.None) (api.Published, error) {
		return shelf.Offer(ctx)
	})
	handle(s.handlers, api.GetReleasePiece, quick, func(_ *caller, ctx context.Context, piece api.ReleasePiece) (api.ReleasePiece, error) {
		return shelf.Piece(ctx, piece)
	})
}
