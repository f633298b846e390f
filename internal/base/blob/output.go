package blob

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"
)

// partsAtOnce are on their way while the next is filled.
const partsAtOnce = 4

// writeMark is the metadata by which a writer whose answer was lost knows its own object.
const writeMark = "Capline-Write"

// An Output is one object in a user's own bucket, which is found as an Input's is.
type Output struct{ in *Input }

// OpenOutput is OpenInput for a location that names an object.
func OpenOutput(location string, patience time.Duration) (*Output, error) {
	in, err := OpenInput(location, patience)
	if err == nil && (in.key == "" || strings.HasSuffix(in.key, "/")) {
		err = fmt.Errorf("%s is a folder: name an object in it", InputName(location))
	}
	return &Output{in}, err
}

// Place tells the object from any other, in any store.
func (o *Output) Place() string { return o.in.place() }

func (in *Input) place() string { return in.core.EndpointURL().Host + "/" + in.name + "/" + in.key }

// A Present is what an Output has now.
type Present struct {
	// Tag changes with the object's bytes. It is empty if there is no object, or the credentials may not see it.
	Tag  string
	Size int64
	mark string
}

// Look tells what is there. Amazon says 403 of a missing key to anyone who may not list the bucket.
func (o *Output) Look(ctx context.Context) (found Present, _ error) {
	err := o.request(ctx, func() error {
		info, err := o.in.core.StatObject(ctx, o.in.name, o.in.key, minio.StatObjectOptions{})
		if status := minio.ToErrorResponse(err).StatusCode; status == http.StatusNotFound || status == http.StatusForbidden {
			return nil
		}
		found = Present{info.ETag, info.Size, info.Metadata.Get("X-Amz-Meta-" + writeMark)}
		return err
	})
	return found, err
}

// CheckWritable finds a missing bucket or wrong credentials before any work is done. It makes no object.
func (o *Output) CheckWritable(ctx context.Context) error {
	w := &objectWrite{Output: o}
	defer w.abandon(ctx)
	return w.begin(ctx)
}

func (o *Output) request(ctx context.Context, do func() error) error {
	return o.in.patiently(ctx, func() error { return o.in.explain(o.in.key, do()) })
}

// Write makes the object of all that fill writes, or leaves it as it was. It returns the new Tag.
//
// allow is asked last of all about what is there. The store then replaces only that, so if another writer comes between, allow is asked again.
func (o *Output) Write(ctx context.Context, fill func(io.Writer) error, allow func(Present) error) (tag string, _ error) {
	ctx, cancel := context.WithCancel(unhedged(ctx))
	defer cancel()
	w := &objectWrite{Output: o, mark: rand.Text()}
	w.sending, w.sendingCtx = errgroup.WithContext(ctx)
	w.sending.SetLimit(partsAtOnce)
	defer w.abandon(ctx)
	err := fill(w)
	if err == nil && w.upload != "" && len(w.filling) > 0 {
		err = w.sendPart()
	}
	if err != nil && w.sendingCtx.Err() == nil { // Otherwise a part has the cause.
		cancel()
		_ = w.sending.Wait()
		return "", err
	}
	if err := cmp.Or(w.sending.Wait(), err); err != nil {
		return "", err
	}
	return w.publish(ctx, allow)
}

// An objectWrite goes in one request if it has less than a part.
type objectWrite struct {
	*Output
	mark string
	// upload is the ID of an unfinished one in parts.
	upload     string
	filling    []byte
	parts      []*minio.CompletePart
	sending    *errgroup.Group
	sendingCtx context.Context
}

func (w *objectWrite) Write(data []byte) (written int, _ error) {
	for written < len(data) {
		full := int(partSize(len(w.parts)))
		n := min(len(data)-written, full-len(w.filling))
		w.filling, written = append(w.filling, data[written:written+n]...), written+n
		if len(w.filling) < full {
			break
		}
		if err := w.sendPart(); err != nil {
			return written, err
		}
		w.filling = make([]byte, 0, partSize(len(w.parts)))
	}
	return written, nil
}

func (w *objectWrite) marked() minio.PutObjectOptions {
	return minio.PutObjectOptions{UserMetadata: map[string]string{writeMark: w.mark}, DisableContentSha256: true}
}

func (w *objectWrite) begin(ctx context.Context) error {
	return w.request(ctx, func() (err error) {
		w.upload, err = w.in.core.NewMultipartUpload(ctx, w.in.name, w.in.key, w.marked())
		return err
	})
}

// abandon removes the parts of an upload that made no object. If it cannot, the bucket's own rules must.
func (w *objectWrite) abandon(ctx context.Context) {
	if w.upload != "" {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
		defer cancel()
		_ = w.in.core.AbortMultipartUpload(ctx, w.in.name, w.in.key, w.upload)
	}
}

func checksums(data []byte) (md5Base64, sha256Hex string) {
	check, hash := md5.Sum(data), sha256.Sum256(data)
	return base64.StdEncoding.EncodeToString(check[:]), hex.EncodeToString(hash[:])
}

func (w *objectWrite) sendPart() error {
	ctx := w.sendingCtx
	if w.upload == "" {
		if err := w.begin(ctx); err != nil {
			return err
		}
	}
	data, part := w.filling, &minio.CompletePart{PartNumber: len(w.parts) + 1}
	w.parts, w.filling = append(w.parts, part), nil
	w.sending.Go(func() error {
		options := minio.PutObjectPartOptions{DisableContentSha256: true}
		options.Md5Base64, options.Sha256Hex = checksums(data)
		return w.request(ctx, func() error {
			sent, err := w.in.core.PutObjectPart(ctx, w.in.name, w.in.key, w.upload, part.PartNumber, bytes.NewReader(data), int64(len(data)), options)
			part.ETag = sent.ETag
			return err
		})
	})
	return ctx.Err()
}

func (w *objectWrite) publish(ctx context.Context, allow func(Present) error) (string, error) {
	const mostRaces = 8
	var refusal error
	for race, last := 0, ""; ; race++ {
		now, err := w.Look(ctx)
		switch {
		case err != nil:
			return "", err
		case now.mark == w.mark:
			w.upload = ""
			return now.Tag, nil
		case refusal != nil && !isLostRace(refusal):
			return "", refusal
		case race == mostRaces:
			return "", fmt.Errorf("%s%s/%s is being written by others, or is there and may not be read with these credentials, so it was left as it is", inputScheme, w.in.name, w.in.key)
		}
		if err := allow(now); err != nil {
			return "", err
		}
		// Ceph refuses a tag in quotes, so one that is refused and still there is given bare.
		isBare := race%2 == 1 && now.Tag == last
		var made minio.UploadInfo
		refusal = w.in.patiently(ctx, func() (err error) {
			if made, err = w.commit(ctx, now.Tag, isBare); isLostRace(err) {
				return err
			}
			return w.in.explain(w.in.key, err)
		})
		if last = now.Tag; refusal == nil {
			w.upload = ""
			return made.ETag, nil
		}
	}
}

func isLostRace(err error) bool {
	refusal, _ := errors.AsType[minio.ErrorResponse](err)
	return refusal.Code == minio.PreconditionFailed || refusal.Code == "ConditionalRequestConflict" || refusal.Code == minio.NoSuchKey
}

func (w *objectWrite) commit(ctx context.Context, old string, isBare bool) (minio.UploadInfo, error) {
	options := w.marked()
	if w.upload != "" {
		options.UserMetadata = nil // The upload has it.
	}
	if old == "" {
		options.SetMatchETagExcept("*")
	} else if options.SetMatchETag(old); isBare {
		options.Header()["If-Match"][0] = old // The library always adds quotes, but shares this slice.
	}
	if w.upload == "" {
		check, hash := checksums(w.filling)
		return w.in.core.PutObject(ctx, w.in.name, w.in.key, bytes.NewReader(w.filling), int64(len(w.filling)), check, hash, options)
	}
	parts := make([]minio.CompletePart, len(w.parts))
	for i, part := range w.parts {
		parts[i] = *part
	}
	return w.in.core.CompleteMultipartUpload(ctx, w.in.name, w.in.key, w.upload, parts, options)
}
