package blob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"
)

const parallelDeletes = 16

var errRemains = errors.New("the store still has it after confirming its deletion")

// A remnant is something that a deletion has yet to remove. The id tells it from the others of its key.
type remnant struct{ key, id string }

// A scope is the keys of a deletion: one key, or all in a folder if it ends with a slash.
type scope string

func (s scope) has(key string) bool {
	return checkKey(key) == nil && (key == string(s) || strings.HasSuffix(string(s), "/") && strings.HasPrefix(key, string(s)))
}

func (b bucket) Delete(ctx context.Context, key string) error {
	if err := checkKey(key); err != nil {
		return err
	}
	return b.purge(ctx, scope(key), b.present(ctx, key))
}

// DeletePrefix deletes one object at a time, since not every S3-compatible store has the bulk call.
func (b bucket) DeletePrefix(ctx context.Context, prefix string) error {
	folder, err := folderOf(prefix)
	if err != nil {
		return err
	}
	return b.purge(ctx, scope(folder), func(yield func(remnant, error) bool) {
		for object, err := range b.objects(ctx, folder, false) {
			if (err != nil || checkKey(object.Key) == nil) && !yield(remnant{object.Key, object.ETag + object.LastModified.String()}, err) {
				return
			}
		}
	})
}

// Traces passes over what the credentials may not look for, which a deletion reports.
func (b bucket) Traces(ctx context.Context, prefix string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		folder, err := folderOf(prefix)
		if err != nil {
			yield("", err)
			return
		}
		report := func(key string, err error) bool {
			key, _ = keyOf(key)
			return err == nil && checkKey(key) != nil || yield(key, err) && err == nil
		}
		for object, err := range b.objects(ctx, folder, false) {
			if !report(object.Key, err) {
				return
			}
		}
		for _, look := range []iter.Seq2[remnant, error]{b.versions(ctx, scope(folder)), b.uploads(ctx, scope(folder))} {
			for r, err := range look {
				if !errors.Is(err, ErrDenied) && !report(r.key, err) {
					return
				}
			}
		}
	}
}

// purge removes a scope's unfinished uploads, its present blobs and their other versions. It tries all three whatever
// fails, so that credentials which may not look for the first or the last still remove what they can see.
func (b bucket) purge(ctx context.Context, s scope, present iter.Seq2[remnant, error]) error {
	uploads := b.abortUploads(ctx, s)
	blobs := exhaust(ctx, present, b.erase)
	return cmp.Or(blobs, exhaust(ctx, b.versions(ctx, s), b.eraseVersion), uploads)
}

// exhaust removes what look finds, until it finds nothing. That last look is the only proof of a deletion.
func exhaust(ctx context.Context, look iter.Seq2[remnant, error], remove func(context.Context, remnant) error) error {
	for removed := map[remnant]bool{}; ; {
		found := map[remnant]bool{}
		removals, ctx := errgroup.WithContext(ctx)
		removals.SetLimit(parallelDeletes)
		for r, err := range look {
			if err == nil && removed[r] {
				err = blobError(r.key, errRemains)
			}
			if err = cmp.Or(err, ctx.Err()); err != nil {
				return cmp.Or(removals.Wait(), err)
			}
			found[r] = true
			removals.Go(func() error { return remove(ctx, r) })
		}
		if err := removals.Wait(); err != nil || len(found) == 0 {
			return err
		}
		removed = found
	}
}

// present yields a key's blob, if it has one.
func (b bucket) present(ctx context.Context, key string) iter.Seq2[remnant, error] {
	return func(yield func(remnant, error) bool) {
		if info, err := b.head(ctx, key); !errors.Is(err, ErrNotFound) {
			yield(remnant{key, info.ETag + info.VersionID}, err)
		}
	}
}

// erase deletes a key's present version by name, if it has one. In a bucket that keeps them, a plain delete only hides it.
// That brings out the version before, which goes too.
func (b bucket) erase(ctx context.Context, r remnant) error {
	for last := ""; ; {
		info, err := b.head(ctx, r.key)
		switch {
		case errors.Is(err, ErrNotFound):
			return nil
		case err != nil:
			return err
		case last != "" && info.VersionID == last:
			return blobError(r.key, errRemains)
		}
		last = info.VersionID
		if err := b.eraseVersion(ctx, remnant{r.key, last}); err != nil || last == "" {
			return err
		}
	}
}

func (b bucket) eraseVersion(ctx context.Context, r remnant) error {
	err := b.core.RemoveObject(ctx, b.name, b.root+r.key, minio.RemoveObjectOptions{VersionID: r.id})
	if code := minio.ToErrorResponse(err).Code; code == minio.NoSuchKey || code == minio.NoSuchVersion {
		return nil
	}
	return b.explain(r.key, err)
}

// versions finds those that no read shows: the ones under a delete marker, and in MinIO the one from before versioning.
func (b bucket) versions(ctx context.Context, s scope) iter.Seq2[remnant, error] {
	return func(yield func(remnant, error) bool) {
		if b.neverKeptVersions(ctx) {
			return
		}
		for object, err := range b.objects(ctx, string(s), true) {
			if err != nil {
				if !errors.Is(err, errors.ErrUnsupported) {
					yield(remnant{}, fmt.Errorf("cannot look for old versions, which takes s3:ListBucketVersions: %w", err))
				}
				return
			}
			key, noted := keyOf(object.Key)
			if object.IsLatest && noted {
				continue // It is needed until its upload has been aborted.
			}
			if s.has(key) && !object.IsDeleteMarker && !yield(remnant{object.Key, object.VersionID}, nil) {
				return
			}
		}
	}
}

// neverKeptVersions is true only if the store says so. A bucket that once kept them says "Suspended" ever after.
// It spares a listing for which SeaweedFS reads every folder above the key, and so an entry for each of the cluster's jobs.
// The answer is not remembered, since an operator can turn versions on at any time.
func (b bucket) neverKeptVersions(ctx context.Context) bool {
	versioning, err := b.once.GetBucketVersioning(ctx, b.name)
	return err == nil && versioning.Status == ""
}
