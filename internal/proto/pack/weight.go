package pack

import (
	"context"
	"errors"

	"capline/internal/base/blob"
	"capline/internal/proto/ident"
)

// A manifest that is read, decoded and passed on takes up to so many times its size.
const manifestCopies = 6

// ManifestWeight returns the most memory that working on a stored manifest takes. If the store will not say, it assumes the largest.
func ManifestWeight(ctx context.Context, store blob.Store, job ident.Job, hash ident.Hash) int64 {
	info, err := store.Stat(ctx, Manifests.Key(job, hash))
	if err != nil && !errors.Is(err, blob.ErrNotFound) {
		info.Size = MaxManifestBytes
	}
	return manifestCopies * min(info.Size, MaxManifestBytes)
}
