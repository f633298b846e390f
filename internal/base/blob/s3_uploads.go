package blob

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"iter"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
)

// An upload in parts that never ends keeps its bytes, where no listing of blobs shows them. MinIO finds one only by
// its whole key, and some stores not at all. So each has a note beside it meanwhile, which holds its ID.
// A note's name is the blob's key, noteMark and a random word, which together are no key.
const noteMark = "~uploading"

// MaxWhole is the size of the largest blob that is written in one request, if its size is known.
const MaxWhole = partBytes

const abortTimeout = 5 * time.Second

// keyOf returns the key of an object's name, or that which it is a note for.
func keyOf(name string) (key string, noted bool) {
	key, _, noted = strings.Cut(name, noteMark)
	return key, noted
}

// putInParts does not use the library's loop, which hides the upload's ID.
func (b bucket) putInParts(ctx context.Context, key string, source io.Reader) error {
	id, err := b.core.NewMultipartUpload(ctx, b.name, b.root+key, minio.PutObjectOptions{})
	if err != nil {
		return err
	}
	note := key + noteMark + rand.Text()
	if _, err = b.putWhole(ctx, b.core.Client, note, []byte(id), minio.PutObjectOptions{}); err == nil {
		err = b.sendParts(ctx, key, id, source)
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
	defer cancel()
	if err == nil || b.abort(ctx, remnant{key, id}) == nil {
		_ = b.erase(ctx, remnant{key: note}) // Otherwise it goes with the blob.
	}
	return err
}

// partSize doubles with each thousand parts that have been sent. So S3's 10,000 parts, of at most 5 GiB, hold more than its
// largest object, and a part that has grown takes at most a five-hundredth of the blob's size in memory.
func partSize(sent int) int64 { return partBytes << min(sent/1000, 8) }

func (b bucket) sendParts(ctx context.Context, key, id string, source io.Reader) error {
	var parts []minio.CompletePart
	var part bytes.Buffer
	for ended := false; !ended; {
		part.Reset()
		full := partSize(len(parts))
		size, err := part.ReadFrom(io.LimitReader(source, full))
		if err != nil {
			return err
		}
		if ended = size < full; size == 0 && len(parts) > 0 {
			break
		}
		sum := md5.Sum(part.Bytes())
		options := minio.PutObjectPartOptions{Md5Base64: base64.StdEncoding.EncodeToString(sum[:])}
		sent, err := b.core.PutObjectPart(ctx, b.name, b.root+key, id, len(parts)+1, bytes.NewReader(part.Bytes()), size, options)
		if err != nil {
			return err
		}
		parts = append(parts, minio.CompletePart{PartNumber: len(parts) + 1, ETag: sent.ETag})
	}
	if len(parts) == 1 {
		ctx = context.WithValue(ctx, onePart{}, true)
	}
	_, err := b.core.CompleteMultipartUpload(ctx, b.name, b.root+key, id, parts, minio.PutObjectOptions{})
	return err
}

// abortUploads removes a scope's unfinished uploads, and then their notes.
func (b bucket) abortUploads(ctx context.Context, s scope) error {
	notes := func(yield func(remnant, error) bool) {
		for object, err := range b.objects(ctx, string(s), false) {
			key, noted := keyOf(object.Key)
			if (err != nil || noted && s.has(key)) && !yield(remnant{key: object.Key}, err) {
				return
			}
		}
	}
	return cmp.Or(exhaust(ctx, b.uploads(ctx, s), b.abort), exhaust(ctx, notes, b.abortNoted))
}

func (b bucket) abortNoted(ctx context.Context, note remnant) error {
	key, _ := keyOf(note.key)
	var id []byte
	body, _, _, err := b.core.GetObject(ctx, b.name, b.root+note.key, minio.GetObjectOptions{})
	if err == nil {
		defer func() { _ = body.Close() }()
		id, err = io.ReadAll(body)
	}
	if err = b.explainRead(ctx, key, err); errors.Is(err, ErrNotFound) {
		return nil
	} else if err == nil && len(id) > 0 {
		err = b.abort(ctx, remnant{key, string(id)})
	}
	if err == nil {
		err = exhaust(ctx, b.uploads(ctx, scope(key)), b.abort)
	}
	if err != nil {
		return err
	}
	return b.erase(ctx, note)
}

func (b bucket) uploads(ctx context.Context, s scope) iter.Seq2[remnant, error] {
	return func(yield func(remnant, error) bool) {
		for page := (minio.ListMultipartUploadsResult{IsTruncated: true}); page.IsTruncated; {
			var err error
			if page, err = b.core.ListMultipartUploads(ctx, b.name, b.root+string(s), page.NextKeyMarker, page.NextUploadIDMarker, "", 0); err != nil {
				if err = b.explain(string(s), err); !errors.Is(err, errors.ErrUnsupported) { // Then only their notes tell.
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
