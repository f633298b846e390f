package blob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"

	"github.com/minio/minio-go/v7"
)

// An upload in parts that never ends keeps its bytes, where no listing of blobs shows them. MinIO finds one only by
// its whole key, so each has a note beside it meanwhile: an empty object whose name, with noteSuffix, is no key.
const noteSuffix = "~uploading"

func (b bucket) noteUpload(ctx context.Context, key string) error {
	_, err := b.core.Client.PutObject(ctx, b.name, b.root+key+noteSuffix, strings.NewReader(""), 0, minio.PutObjectOptions{SendContentMd5: true})
	return b.explain(key, err)
}

// abortUploads removes a scope's unfinished uploads, and then their notes.
func (b bucket) abortUploads(ctx context.Context, s scope) error {
	notes := func(yield func(remnant, error) bool) {
		for object, err := range b.objects(ctx, string(s), false) {
			key, noted := strings.CutSuffix(object.Key, noteSuffix)
			if (err != nil || noted && s.has(key)) && !yield(remnant{key, object.LastModified.String()}, err) {
				return
			}
		}
	}
	return cmp.Or(exhaust(ctx, b.uploads(ctx, s), b.abort), exhaust(ctx, notes, func(ctx context.Context, r remnant) error {
		if err := exhaust(ctx, b.uploads(ctx, scope(r.key)), b.abort); err != nil {
			return err
		}
		return b.erase(ctx, remnant{key: r.key + noteSuffix})
	}))
}

func (b bucket) uploads(ctx context.Context, s scope) iter.Seq2[remnant, error] {
	return func(yield func(remnant, error) bool) {
		for page := (minio.ListMultipartUploadsResult{IsTruncated: true}); page.IsTruncated; {
			var err error
			if page, err = b.core.ListMultipartUploads(ctx, b.name, b.root+string(s), page.NextKeyMarker, page.NextUploadIDMarker, "", 0); err != nil {
				if err = b.explain(string(s), err); !errors.Is(err, errors.ErrUnsupported) { // Nobody can find them in such a store.
					yield(remnant{}, fmt.Errorf("cannot look for unfinished uploads, which takes s3:ListBucketMultipartUploads: %w", err))
				}
				return
			}
			for _, upload := range page.Uploads {
				if key, ours := strings.CutPrefix(upload.Key, b.root); ours && s.has(key) && !yield(remnant{key, upload.UploadID}, nil) {
					return
				}
			}
		}
	}
}

func (b bucket) abort(ctx context.Context, r remnant) error {
	err := b.core.AbortMultipartUpload(ctx, b.name, b.root+r.key, r.id)
	if minio.ToErrorResponse(err).Code == minio.NoSuchUpload {
		return nil
	}
	return b.explain(r.key, err)
}
