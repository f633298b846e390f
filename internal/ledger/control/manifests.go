package control

import (
	"context"

	"capline/internal/ledger/archive"
	"capline/internal/ledger/dirlog"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
)

const (
	// Work on large manifests takes manifestsPercent of a ledger's memory, or is done on one at a time. One account may have half.
	manifestsPercent, leastManifests, manifestParts = 5, 16 << 20, 2
	// lightManifest is the weight below which the bounds on calls are enough.
	lightManifest = 1 << 20
)

// roomForManifest waits for the memory that it takes to read and decode a job's manifest, and to pass it on.
func (s *Server) roomForManifest(ctx context.Context, id ident.Job, hash ident.Hash) (give func(), err error) {
	if weight := pack.ManifestWeight(ctx, s.Blobs, id, hash); weight >= lightManifest {
		return s.manifestShares.take(ctx, dirlog.TokenOf(ctx), weight)
	}
	return func() {}, nil
}

func (s *Server) loadManifest(ctx context.Context, id ident.Job, hash ident.Hash) (*pack.Manifest, error) {
	give, err := s.roomForManifest(ctx, id, hash)
	if err != nil {
		return nil, err
	}
	defer give()
	if err := s.manifestRoom.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.manifestRoom.Release(1)
	return pack.LoadManifest(ctx, s.Blobs, id, hash)
}

// discardSpareManifest is for a job that was refused, and so counts against no quota. A repeat of the call saves the spare again.
func (c *caller) discardSpareManifest(ctx context.Context, request api.SubmitRequest) {
	if id, bound, _ := c.bindingOf(request.Secret); bound == nil {
		_ = c.Blobs.Delete(ctx, archive.SpareKey(id, request.Manifest)) // The sweep of uploads comes to it.
	}
}

// readManifest returns bytes that the caller must check against the hash.
func (s *Server) readManifest(ctx context.Context, id ident.Job, hash ident.Hash) ([]byte, error) {
	return pack.Manifests.Read(ctx, archive.WithSpare(s.Blobs, id, hash), id, hash)
}
