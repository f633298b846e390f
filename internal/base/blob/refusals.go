package blob

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/minio/minio-go/v7"
)

// explain turns the store's error codes into this package's errors, or advice.
func (b bucket) explain(key string, err error) error {
	refusal := minio.ToErrorResponse(err)
	if refusal.Region != "" && b.region != "" && refusal.Region != b.region {
		return blobError(key, fmt.Errorf("bucket %q is in region %s, not %s: correct the region in the store's location", b.name, refusal.Region, b.region))
	}
	advice, code := "", errors.New(refusal.Code)
	switch refusal.Code {
	case "":
		return blobError(key, err)
	case minio.NoSuchKey:
		return blobError(key, ErrNotFound)
	case "InvalidRange":
		return blobError(key, ErrRange)
	case minio.NoSuchBucket:
		return blobError(key, fmt.Errorf("bucket %q does not exist: create it in the store first", b.name))
	case "ExpiredToken", "InvalidToken", "TokenRefreshRequired":
		advice = "; renew the session token that goes with " + b.source + ". A server sees a new one only in the file that AWS_SHARED_CREDENTIALS_FILE names"
	case "InvalidAccessKeyId", "SignatureDoesNotMatch":
		advice = "; check " + b.source
	case minio.AccessDenied:
		advice, code = "; check "+b.source+", and compare their policy with docs/blob-stores.md", ErrDenied
	case minio.NotImplemented:
		code = fmt.Errorf("%s, an %w", refusal.Code, errors.ErrUnsupported)
	case "RequestTimeTooSkewed":
		advice = "; correct this host's clock, which must be within 15 minutes of the store's"
	}
	return blobError(key, fmt.Errorf("the store answered %w (%w)%s", code, err, advice))
}

// explainRead asks for a listing where the answer to a read hides its cause. One to HEAD has no body,
// and Amazon says AccessDenied of a missing key to anyone who may not list the whole bucket.
func (b bucket) explainRead(ctx context.Context, key string, err error) error {
	refusal := minio.ToErrorResponse(err)
	if refusal.Code != minio.AccessDenied && refusal.StatusCode != http.StatusBadRequest {
		return b.explain(key, err)
	}
	for object, listErr := range b.objects(ctx, key, false) {
		if listErr != nil {
			return listErr
		} else if object.Key == key {
			return b.explain(key, err)
		}
	}
	if refusal.Code == minio.AccessDenied {
		err = ErrNotFound
	}
	return b.explain(key, err)
}
