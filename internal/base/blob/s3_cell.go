package blob

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
)

// In a bucket a cell is an object, and a swap is a write on the condition of its ETag.
// Its Version is that ETag and, in a bucket that keeps versions, the ID by which the next swap deletes this one.
// That of a cell that came from a folder begins with its name.

func versionOf(name, etag, id string) Version { return Version(name + " " + etag + " " + id) }

func (v Version) part(i int) string { return append(strings.SplitN(string(v), " ", 3), "", "")[i] }

func (v Version) name() string { return v.part(0) }
func (v Version) etag() string { return v.part(1) }
func (v Version) id() string   { return v.part(2) }

// How a store wants an ETag written in If-Match. HTTP says quoted, and Ceph's gateway has been seen to match only a bare one.
const (
	quotesUntried int32 = iota
	quoted
	bare
)

const (
	strayTimeout    = 500 * time.Millisecond
	longestStrayGap = 4096
)

// A tidiness is what a process knows of a cell's old versions.
type tidiness struct {
	// alone is the Version that it last wrote, if that left no older one behind.
	alone Version
	// Every answer waits for a swap, so a search that fails is put off for a gap of swaps that doubles. wait is what is left of it.
	gap, wait int
}

const codeContended = "ConditionalRequestConflict"

// errContended is the store's word that another write was under way. It says nothing of the condition.
var errContended = fmt.Errorf("%w, or is changing it", ErrChanged)

func (b bucket) Load(ctx context.Context, key string) ([]byte, Version, error) {
	if err := checkKey(key); err != nil {
		return nil, "", err
	}
	if name, known := b.copied.Load(key); known {
		if value, version, err := b.load(ctx, key, name.(string)); !errors.Is(err, ErrNotFound) {
			return value, version, err
		}
		b.copied.Delete(key)
	}
	value, version, err := b.load(ctx, key, "")
	if errors.Is(err, ErrNotFound) || err == nil && len(value) == 0 { // Some stores show a folder as an empty object.
		if name, err := b.copiedName(ctx, key); err != nil {
			return nil, "", err
		} else if name != "" {
			b.copied.Store(key, name)
			return b.load(ctx, key, name)
		}
	} else if err == nil {
		if err := b.checkNoLaterCopy(ctx, key); err != nil {
			return nil, "", err
		}
	}
	return value, version, err
}

func (b bucket) load(ctx context.Context, key, name string) ([]byte, Version, error) {
	key = path.Join(key, name)
	body, info, _, err := b.core.GetObject(ctx, b.name, b.root+key, minio.GetObjectOptions{})
	if err != nil {
		return nil, "", b.explainRead(ctx, key, err)
	}
	defer func() { _ = body.Close() }()
	value, err := io.ReadAll(io.LimitReader(body, maxNote+1))
	if err == nil && name != "" {
		value, err = valueOf(name, value)
	}
	return value, versionOf(name, info.ETag, info.VersionID), blobError(key, err)
}

func (b bucket) Swap(ctx context.Context, key string, old Version, value []byte) (Version, error) {
	if err := checkCell(ctx, key, value, MaxBucketCell); err != nil {
		return "", err
	}
	name, form := old.name(), b.quotes.Load()
	if old == "" {
		var err error
		if name, err = b.copiedName(ctx, key); err != nil {
			return "", err
		}
	}
	next, err := b.swap(ctx, key, name, old, value, form)
	if errors.Is(err, ErrChanged) && !errors.Is(err, errContended) && old != "" && form == quotesUntried {
		// No value recurs, so a cell that is still at that version was refused for the quotes alone.
		if _, present, loadErr := b.Load(ctx, key); loadErr == nil && present.etag() == old.etag() {
			form = bare
			next, err = b.swap(ctx, key, name, old, value, form)
		}
	}
	if err != nil || old == "" {
		return next, err
	}
	b.quotes.CompareAndSwap(quotesUntried, max(form, quoted))
	return next, b.dropVersions(ctx, path.Join(key, name), old, next)
}

func (b bucket) swap(ctx context.Context, key, name string, old Version, value []byte, form int32) (Version, error) {
	if name != "" {
		key, value = path.Join(key, name), noteOf(name, value)
	}
	var options minio.PutObjectOptions
	if etag := old.etag(); old == "" {
		options.SetMatchETagExcept("*")
	} else if options.SetMatchETag(etag); form == bare {
		options.Header()["If-Match"][0] = etag // The library always adds quotes, but shares this slice.
	}
	info, err := b.putWhole(ctx, b.once, key, value, options)
	switch refusal := minio.ToErrorResponse(err); {
	case refusal.Code == minio.PreconditionFailed || refusal.Code == minio.NoSuchKey:
		return "", blobError(key, ErrChanged)
	case refusal.Code == codeContended:
		return "", blobError(key, errContended)
	case refusal.Code == "SlowDown" || refusal.StatusCode == http.StatusTooManyRequests:
		return "", fmt.Errorf("%w: %w", ErrThrottled, b.explain(key, err))
	}
	return versionOf(name, info.ETag, info.VersionID), b.explain(key, err)
}

// dropVersions deletes what a swap replaced, since a busy cell would pile up 400,000 versions a day. Unless this process
// wrote that and left nothing, it looks for older ones too, which a lost answer or a crash leaves. A failure that may pass is left to a later swap.
func (b bucket) dropVersions(ctx context.Context, key string, old, present Version) error {
	if present.id() == "" && old.id() == "" {
		return nil
	}
	kept, _ := b.tidy.LoadAndDelete(key)
	last, _ := kept.(tidiness)
	err := b.dropVersion(ctx, key, old.id(), present)
	if status := minio.ToErrorResponse(err).StatusCode; status == http.StatusForbidden || status == http.StatusBadRequest {
		return unsuitable("it keeps a version of every write and will not delete one, so they would pile up; "+
			"remove the bucket's default retention (Object Lock), and allow s3:DeleteObjectVersion (%w)", b.explain(key, err))
	}
	if err != nil || last.wait > 0 {
		b.tidy.Store(key, tidiness{gap: last.gap, wait: max(0, last.wait-1)})
		return nil
	}
	if last.alone != old {
		err = b.dropStrays(ctx, key, present)
	}
	if err == nil || errors.Is(err, ErrDenied) || errors.Is(err, errors.ErrUnsupported) {
		b.tidy.Store(key, tidiness{alone: present})
	} else {
		gap := min(2*last.gap+1, longestStrayGap)
		b.tidy.Store(key, tidiness{gap: gap, wait: gap})
	}
	return nil
}

// dropStrays has a share of the swap's time only, since the swap has succeeded and is awaited.
func (b bucket) dropStrays(ctx context.Context, key string, present Version) error {
	ctx, cancel := context.WithTimeout(unhedged(ctx), strayTimeout)
	defer cancel()
	older := false
	for object, err := range b.objects(ctx, key, true) {
		if err == nil && object.Key == key {
			if older && !object.IsLatest { // Versions are listed newest first, and a newer one than this swap's is another writer's.
				err = b.dropVersion(ctx, key, object.VersionID, present)
			}
			older = older || object.VersionID == present.id()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// dropVersion never deletes the version "null", because it may be the present one again.
func (b bucket) dropVersion(ctx context.Context, key, id string, present Version) error {
	if id == "" || id == "null" || id == present.id() {
		return nil
	}
	return b.once.RemoveObject(ctx, b.name, b.root+key, minio.RemoveObjectOptions{VersionID: id})
}
