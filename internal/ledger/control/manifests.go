package control

import (
	"bytes"
	"context"
	"errors"
	"io"

	"capline/internal/base/blob"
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
		return s.manifestShares.take(ctx, tokenOf(ctx), weight)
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

// No job can be audited without its manifest, of which the customer keeps only the hash. A placer stored that, so no ledger
// has a copy if the store loses it, nor the right to put one under jobs/. So a spare goes where Irreplaceable covers it.

func sparePrefix(id ident.Job) string { return "archives/manifests/" + id.String() }

func spareKey(id ident.Job, hash ident.Hash) string { return sparePrefix(id) + "/" + hash.String() }

// saveSpareManifest comes before a job opens. The spare goes with the job's other blobs at the latest.
func (s *Server) saveSpareManifest(ctx context.Context, id ident.Job, hash ident.Hash) error {
	manifest, err := pack.Manifests.Read(ctx, s.Blobs, id, hash)
	if err != nil {
		return err
	}
	return s.Blobs.Put(ctx, spareKey(id, hash), bytes.NewReader(manifest), int64(len(manifest)))
}

// discardSpareManifest is for a job that was refused, and so counts against no quota. A repeat of the call saves the spare again.
func (c *caller) discardSpareManifest(ctx context.Context, request api.SubmitRequest) {
	if id, bound, _ := c.bindingOf(request.Secret); bound == nil {
		_ = c.Blobs.Delete(ctx, spareKey(id, request.Manifest)) // The sweep of uploads comes to it.
	}
}

// readManifest returns bytes that the caller must check against the hash.
func (s *Server) readManifest(ctx context.Context, id ident.Job, hash ident.Hash) ([]byte, error) {
	return pack.Manifests.Read(ctx, withSpare{s.Blobs, spareKey(id, hash)}, id, hash)
}

// withSpare is a store for reading one manifest.
type withSpare struct {
	blob.Store
	spare string
}

func (w withSpare) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	body, err := w.Store.Get(ctx, key)
	if errors.Is(err, blob.ErrNotFound) {
		return w.Store.Get(ctx, w.spare)
	}
	return body, err
}
