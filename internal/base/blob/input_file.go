package blob

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"capline/internal/base/safefile"
)

// CopyInto returns the path of a copy, in a folder, of the one object that the Input names. It fetches each version of the object once.
func (in *Input) CopyInto(ctx context.Context, dir string, mostBytes int64) (string, error) {
	objects, err := in.List(ctx)
	if err != nil {
		return "", err
	} else if objects[0].Name != "" {
		return "", in.explain(in.key, errors.New("it is a folder: name an object in it"))
	} else if objects[0].Size > mostBytes {
		return "", in.explain(in.key, fmt.Errorf("it has %d bytes, and may have at most %d", objects[0].Size, mostBytes))
	}
	object := objects[0]
	path := filepath.Join(dir, fmt.Sprintf("%x", sha256.Sum256([]byte(in.place()+"\x00"+object.etag))))
	if info, err := os.Stat(path); err == nil && info.Size() == object.Size && object.etag != "" {
		return path, nil
	}
	if err := safefile.MkdirAll(dir); err != nil {
		return "", err
	}
	staged, err := os.CreateTemp(dir, ".fetching-*")
	if err != nil {
		return "", err
	}
	const rangeBytes, rangesAtOnce = 16 << 20, 16
	ranges, fetching := errgroup.WithContext(ctx)
	ranges.SetLimit(rangesAtOnce)
	for offset := int64(0); offset < object.Size && fetching.Err() == nil; offset += rangeBytes {
		ranges.Go(func() error { return in.Copy(fetching, staged, object, offset, min(rangeBytes, object.Size-offset)) })
	}
	if err = cmp.Or(ranges.Wait(), ctx.Err()); err == nil {
		err = staged.Sync()
	}
	if err = errors.Join(err, staged.Close()); err == nil {
		err = os.Rename(staged.Name(), path)
	}
	if err != nil {
		return "", errors.Join(err, os.Remove(staged.Name()))
	}
	return path, nil
}
