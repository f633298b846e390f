package pack

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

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
	// A function's data is an Index, and the parts that it lists.
	DataIndexes Kind = "data-indexes"
	DataParts   Kind = "data-parts"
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
	case DataIndexes:
		return maxIndexBytes
	case DataParts:
		return spec.DataPartBytes
	}
	return 0
}

// StoreWithin is how long a placer may go on storing a pack, from when it last saw the job's manifest in the store.
// A deletion removes the manifest, and so can wait out the packs that are on their way.
const StoreWithin = 40 * time.Second

// Prefix covers everything that was uploaded for a job.
func Prefix(job ident.Job) string { return "jobs/" + job.String() }

// Key is the name under which the job's blob with this SHA-256 is uploaded and, but for a pack and for shared data, stored.
func (k Kind) Key(job ident.Job, hash ident.Hash) string {
	return Prefix(job) + "/" + string(k) + "/" + hash.String()
}

// SlotKey holds the hash of one of the few blobs of this kind that a job may upload. It is written before anything else of that blob.
func (k Kind) SlotKey(job ident.Job, slot int) string {
	return fmt.Sprintf("%s/slots/%s-%d", Prefix(job), k, slot)
}

// UploadRoot starts the path of every upload to a placer. The blob's key follows it.
const UploadRoot = "/v1/blobs/"

// HeadwayHeader asks a placer for an interim answer about every second in which some of a request arrives, or goes on to the store.
// The sender cannot tell that by itself, since its system and any proxy take megabytes at once.
const HeadwayHeader = "Capline-Headway"

// Read returns a whole blob of this kind, unchecked but for the kind's size limit.
func (k Kind) Read(ctx context.Context, store blob.Store, job ident.Job, hash ident.Hash) ([]byte, error) {
	return k.readKey(ctx, store, k.Key(job, hash))
}

func (k Kind) readKey(ctx context.Context, store blob.Store, key string) ([]byte, error) {
	body, err := store.Get(ctx, key)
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
	manifest, _, err := ReadManifest(ctx, store, job, hash)
	return manifest, err
}

// ReadManifest is LoadManifest, and also returns the bytes that were stored.
func ReadManifest(ctx context.Context, store blob.Store, job ident.Job, hash ident.Hash) (*Manifest, []byte, error) {
	data, err := Manifests.Read(ctx, store, job, hash)
	if errors.Is(err, blob.ErrNotFound) {
		return nil, nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	} else if err != nil {
		return nil, nil, err
	}
	manifest, err := DecodeManifest(data, hash)
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if manifest.Job != job {
		return nil, nil, fmt.Errorf("%w: the manifest belongs to job %s", ErrInvalid, manifest.Job)
	}
	return manifest, data, nil
}

// CheckModule reports whether the store has the job's module, if it needs one.
func (m *Manifest) CheckModule(ctx context.Context, store blob.Store) error {
	if m.Terms.Function.IsBuiltIn() {
		return nil
	}
	_, err := store.Stat(ctx, Modules.Key(m.Job, ident.Hash(m.Terms.Function.Module)))
	if errors.Is(err, blob.ErrNotFound) {
		return fmt.Errorf("%w: the store lacks the function's module; submit again to upload it", ErrInvalid)
	}
	return err
}

// Key is the pack's name in the blob store. It follows from the manifest, so a placer needs no word of
// what has arrived, and a job can store no more than its manifest says.
func (l Layout) Key() string { return fmt.Sprintf("%s/%s/from-%d", Prefix(l.Job), Packs, l.First) }

// PackKey is the name in the blob store of one of the manifest's packs, which has this layout.
func (m *Manifest) PackKey(number int, l Layout) string {
	if m.ListsHashes() {
		return Packs.Key(m.Job, m.Packs[number].Hash)
	}
	return l.Key()
}

// CheckStored reports whether the store has a pack of exactly these groups.
func (l Layout) CheckStored(ctx context.Context, store blob.Store) error {
	header := make([]byte, headerSize)
	err := store.ReadAt(ctx, l.Key(), header, 0)
	if errors.Is(err, blob.ErrNotFound) || errors.Is(err, blob.ErrRange) || err == nil && !bytes.Equal(header, l.appendHeader(nil)) {
		return fmt.Errorf("%w: the store lacks the pack that starts at group %d; submit again to upload it", ErrInvalid, l.First)
	}
	return err
}
