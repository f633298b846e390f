package blob

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"

	"github.com/minio/minio-go/v7"
)

// ErrExists reports that Create found a blob under its key.
var ErrExists = errors.New("blob exists already")

// Create links the blob to its name, which unlike a rename never replaces a file.
func (f folder) Create(ctx context.Context, key string, data []byte) error {
	twin := key + "-" + rand.Text()
	if err := errors.Join(checkKey(key), f.Put(ctx, twin, bytes.NewReader(data), int64(len(data)))); err != nil {
		return err
	}
	err := os.Link(f.file(twin), f.file(key))
	if errors.Is(err, fs.ErrExist) {
		err = ErrExists
	}
	if removal := f.Delete(ctx, twin); removal != nil { // This also syncs the folder.
		return removal
	}
	return blobError(key, err)
}

func (b bucket) Create(ctx context.Context, key string, data []byte) error {
	if err := checkKey(key); err != nil {
		return err
	}
	options := minio.PutObjectOptions{DisableMultipart: true}
	options.SetMatchETagExcept("*")
	_, err := b.core.Client.PutObject(ctx, b.name, b.root+key, bytes.NewReader(data), int64(len(data)), options)
	if minio.ToErrorResponse(err).Code == minio.PreconditionFailed {
		return blobError(key, ErrExists)
	}
	return b.explain(key, err)
}
