package control

import (
	"context"
	"fmt"

	"capline/internal/ledger/archive"
	"capline/internal/ledger/dirlog"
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

// A heldManifest counts against the room for manifests until giveRoom is called.
type heldManifest struct {
	*pack.Manifest
	stored   []byte
	giveRoom func()
}

func (s *Server) holdManifest(ctx context.Context, id ident.Job, hash ident.Hash) (m heldManifest, err error) {
	if m.giveRoom, err = s.roomForManifest(ctx, id, hash); err != nil {
		return m, err
	}
	if err := s.manifestRoom.Acquire(ctx, 1); err != nil {
		m.giveRoom()
		return m, fmt.Errorf("the ledger is checking too many uploads at once: %w", err)
	}
	defer s.manifestRoom.Release(1)
	if m.Manifest, m.stored, err = pack.ReadManifest(ctx, s.Blobs, id, hash); err != nil {
		m.giveRoom()
	}
	return m, err
}

func (s *Server) loadManifest(ctx context.Context, id ident.Job, hash ident.Hash) (*pack.Manifest, error) {
	m, err := s.holdManifest(ctx, id, hash)
	if err == nil {
		m.giveRoom()
	}
	return m.Manifest, err
}

// readManifest returns bytes that the caller must check against the hash.
func (s *Server) readManifest(ctx context.Context, id ident.Job, hash ident.Hash) ([]byte, error) {
	return pack.Manifests.Read(ctx, archive.WithSpare(s.Blobs, id, hash), id, hash)
}
