package archive

import (
	"bytes"
	"context"
	"errors"
	"io"

	"capline/internal/base/blob"
	"capline/internal/proto/ident"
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

// WithSpare returns a store for reading one manifest, which turns to the spare if that is lost.
func WithSpare(store blob.Store, id ident.Job, hash ident.Hash) blob.Store {
	return withSpare{store, SpareKey(id, hash)}
}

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
