package control

import (
	"context"
	"fmt"

	"capline/internal/base/blob"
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
	// maxManifests are read at once, each of up to 32 MiB. Or lightInManifest light ones are, in the place of each.
	maxManifests, lightInManifest = 8, 16
)

// roomForManifest waits for the memory that it takes to read and decode a job's manifest, and to pass it on.
func (s *Server) roomForManifest(ctx context.Context, id ident.Job, hash ident.Hash) (give func(), err error) {
	return s.roomForWeight(ctx, pack.ManifestWeight(ctx, s.Blobs, id, hash))
}

func (s *Server) roomForWeight(ctx context.Context, weight int64) (give func(), err error) {
	if weight >= lightManifest {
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

func (s *Server) holdManifest(ctx context.Context, from blob.Store, id ident.Job, hash ident.Hash) (m heldManifest, err error) {
	weight, slots := pack.ManifestWeight(ctx, s.Blobs, id, hash), int64(lightInManifest)
	if weight > 0 && weight < lightManifest { // One that the store lacked may have come since, in any size.
		slots = 1
	}
	m.giveRoom, err = s.roomForWeight(ctx, weight)
	if err != nil {
		return m, err
	}
	if err := s.manifestRoom.Acquire(ctx, slots); err != nil {
		m.giveRoom()
		return m, fmt.Errorf("the ledger is checking too many uploads at once: %w", err)
	}
	defer s.manifestRoom.Release(slots)
	m.Manifest, m.stored, err = pack.ReadManifest(ctx, from, id, hash)
	if err != nil {
		m.giveRoom()
	}
	return m, err
}

func (s *Server) loadManifest(ctx context.Context, id ident.Job, hash ident.Hash) (*pack.Manifest, error) {
	m, err := s.holdManifest(ctx, archive.WithSpare(s.Blobs, id, hash), id, hash)
	if err == nil {
		m.giveRoom()
	}
	return m.Manifest, err
}

// readManifest returns bytes that the caller must check against the hash.
func (s *Server) readManifest(ctx context.Context, id ident.Job, hash ident.Hash) ([]byte, error) {
	return pack.Manifests.Read(ctx, archive.WithSpare(s.Blobs, id, hash), id, hash)
}
