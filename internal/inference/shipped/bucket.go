package shipped

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"capline/internal/base/blob"
	"capline/internal/proto/spec"
)

// Locate returns the path of a model on this machine. One in a bucket is fetched into the user's cache, once for each version of it.
func Locate(ctx context.Context, location string, patience time.Duration) (string, error) {
	if !blob.IsInput(location) {
		return location, nil
	}
	caches, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	in, err := blob.OpenInput(location, patience)
	if err != nil {
		return "", err
	}
	return in.CopyInto(ctx, filepath.Join(caches, "capline", "fetched"), spec.MaxDataBytes)
}
