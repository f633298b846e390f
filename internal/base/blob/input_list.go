package blob

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
)

// List returns the object with the Input's key, or else all that lie under it as in a folder.
func (in *Input) List(ctx context.Context) ([]Object, error) {
	prefix, absence := in.key, errors.New("there is nothing to read, as an object or as a folder: check the key, which takes no wildcard")
	if prefix != "" && !strings.HasSuffix(prefix, "/") {
		var info minio.ObjectInfo
		err := in.patiently(ctx, func() (err error) {
			info, err = in.core.StatObject(ctx, in.name, in.key, minio.StatObjectOptions{})
			status := minio.ToErrorResponse(err).StatusCode
			if status/100 != 4 || mayPass(err) {
				return in.explain(in.key, err)
			}
			if status != http.StatusNotFound { // A refusal here has no body, so the listing tells its cause.
				absence = err
			}
			return nil
		})
		if err != nil {
			return nil, err
		} else if info.Size > 0 { // Some stores show a folder as an empty object.
			return []Object{{Size: info.Size, key: in.key, etag: info.ETag}}, nil
		}
		prefix += "/"
	}
	objects, err := in.listUnder(ctx, prefix)
	if err == nil && len(objects) == 0 {
		err = in.explain(in.key, absence)
	}
	return withoutFolderMarks(objects), err
}

// listUnder is patient with each page, so a store that throttles long listings costs only the pages that it refuses.
func (in *Input) listUnder(ctx context.Context, prefix string) (objects []Object, _ error) {
	for token := ""; ; {
		var page minio.ListBucketV2Result
		err := in.patiently(ctx, func() (err error) {
			page, err = in.page(ctx, prefix, token)
			return in.explain(in.key, err)
		})
		if err != nil {
			return nil, err
		}
		for _, info := range page.Contents {
			if !strings.HasSuffix(info.Key, "/") { // Consoles mark a folder so.
				objects = append(objects, Object{strings.TrimPrefix(info.Key, prefix), info.Size, info.Key, strings.Trim(info.ETag, `"`)})
			}
		}
		if !page.IsTruncated {
			return objects, nil
		}
		token = page.NextContinuationToken
	}
}

// page leaves its request behind once the context ends, since the library's only call that takes a token takes no context.
func (in *Input) page(ctx context.Context, prefix, token string) (minio.ListBucketV2Result, error) {
	var page minio.ListBucketV2Result
	done := make(chan error, 1)
	go func() {
		var err error
		page, err = in.core.ListObjectsV2(in.name, prefix, "", token, "", 0)
		done <- err
	}()
	select {
	case err := <-done:
		return page, err
	case <-ctx.Done():
		return minio.ListBucketV2Result{}, ctx.Err()
	}
}

// withoutFolderMarks drops each empty object that has a folder's name, as some tools write one.
func withoutFolderMarks(objects []Object) []Object {
	isFolder := map[string]bool{}
	for _, object := range objects {
		for end := range len(object.Name) {
			if object.Name[end] == '/' {
				isFolder[object.Name[:end]] = true
			}
		}
	}
	return slices.DeleteFunc(objects, func(o Object) bool { return o.Size == 0 && isFolder[o.Name] })
}
