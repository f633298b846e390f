package pack

import (
	"context"
	"errors"
	"fmt"
	"io"

	"capline/internal/base/blob"
	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
)

// A Kind is one of the sorts of blob that a customer uploads.
type Kind string

// The kinds.
const (
	Packs     Kind = "packs"
	Manifests Kind = "manifests"
	Modules   Kind = "modules"
)

// MaxSize is the size of the largest blob of this kind, or zero if there is no such kind.
func (k Kind) MaxSize() int64 {
	switch k {
	case Packs:
		return MaxBytes
	case Manifests:
		return MaxManifestBytes
	case Modules:
		return spec.MaxModuleBytes
	}
	return 0
}

// Prefix covers everything that was uploaded for a job.
func Prefix(job ident.Job) string { return "jobs/" + job.String() }

// Key is the name in the blob store of the job's blob with this SHA-256.
func (k Kind) Key(job ident.Job, hash ident.Hash) string {
	return Prefix(job) + "/" + string(k) + "/" + hash.String()
}

// UploadRoot starts the path of every upload to a placer. The blob's key follows it.
const UploadRoot = "/v1/blobs/"

// Read returns a whole blob of this kind, unchecked but for the kind's size limit.
func (k Kind) Read(ctx context.Context, store blob.Store, job ident.Job, hash ident.Hash) ([]byte, error) {
	body, err := store.Get(ctx, k.Key(job, hash))
	if err != nil {
		return nil, err
	}
	defer func() { _ = body.Close() }()
	return io.ReadAll(io.LimitReader(body, k.MaxSize()))
}

// ErrInvalid marks a fault in what was uploaded, as opposed to a store that cannot be reached.
var ErrInvalid = errors.New("the job's upload is incomplete or damaged")

// LoadManifest reads and checks a job's manifest.
func LoadManifest(ctx context.Context, store blob.Store, job ident.Job, hash ident.Hash) (*Manifest, error) {
	data, err := Manifests.Read(ctx, store, job, hash)
	if errors.Is(err, blob.ErrNotFound) {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	} else if err != nil {
		return nil, err
	}
	manifest, err := DecodeManifest(data, hash)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if manifest.Job != job {
		return nil, fmt.Errorf("%w: the manifest belongs to job %s", ErrInvalid, manifest.Job)
	}
	return manifest, nil
}

// CheckStored reports whether the store has every pack of the manifest at its size, and the job's module.
func (m *Manifest) CheckStored(ctx context.Context, store blob.Store) error {
	sizes := make(map[string]int64, len(m.Packs))
	for info, err := range store.List(ctx, Prefix(m.Job)) {
		if err != nil {
			return err
		}
		sizes[info.Key] = info.Size
	}
	for i, ref := range m.Packs {
		if size := sizes[Packs.Key(m.Job, ref.Hash)]; size != int64(ref.Size) {
			return fmt.Errorf("%w: the store has %d of pack %d's %d bytes; submit again to upload it", ErrInvalid, size, i, ref.Size)
		}
	}
	if function := m.Terms.Function; !function.IsBuiltIn() && sizes[Modules.Key(m.Job, ident.Hash(function.Module))] == 0 {
		return fmt.Errorf("%w: the store lacks the function's module; submit again to upload it", ErrInvalid)
	}
	return nil
}
