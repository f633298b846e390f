package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"

	"capline/internal/base/blob"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
)

// No job can be audited without its manifest, of which the customer keeps only the hash. A placer stored that, so no ledger
// has a copy if the store loses it, nor the right to put one under jobs/. So a spare goes where Irreplaceable covers it.

// SparePrefix is where the spares of a job's manifests are stored.
func SparePrefix(id ident.Job) string { return "archives/manifests/" + id.String() }

// SpareKey names the spare of one manifest.
func SpareKey(id ident.Job, hash ident.Hash) string { return SparePrefix(id) + "/" + hash.String() }

// SaveSpareManifest comes before a job opens. The spare goes with the job's other blobs at the latest.
func (s *Store) SaveSpareManifest(ctx context.Context, id ident.Job, hash ident.Hash, manifest []byte) error {
	return s.Blobs.Put(ctx, SpareKey(id, hash), bytes.NewReader(manifest), int64(len(manifest)))
}

// WithSpare returns a store for reading one manifest, which turns to the spare if that is lost or damaged.
func WithSpare(store blob.Store, id ident.Job, hash ident.Hash) blob.Store {
	return withSpare{store, id, hash}
}

type withSpare struct {
	blob.Store
	id   ident.Job
	hash ident.Hash
}

func (w withSpare) Get(ctx context.Context, _ string) (io.ReadCloser, error) {
	data, err := pack.Manifests.Read(ctx, w.Store, w.id, w.hash)
	if err == nil && sha256.Sum256(data) == w.hash {
		return io.NopCloser(bytes.NewReader(data)), nil
	}
	spare, lacking := w.Store.Get(ctx, SpareKey(w.id, w.hash))
	if lacking != nil && err != nil && !errors.Is(err, blob.ErrNotFound) {
		return nil, err // That may pass, and earlier releases' jobs have no spare.
	}
	return spare, lacking
}
