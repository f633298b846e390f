package blob

import (
	"context"
	"io"
	"iter"
	"path/filepath"
	"strings"
)

// A Reader is the part of a Store that changes nothing.
type Reader interface {
	Get(ctx context.Context, key string) (io.ReadCloser, error)
	ReadAt(ctx context.Context, key string, p []byte, off int64) error
	Stat(ctx context.Context, key string) (Info, error)
	List(ctx context.Context, prefix string) iter.Seq2[Info, error]
	Load(ctx context.Context, key string) ([]byte, Version, error)
}

// OpenReader is Open for a store that must stay just as it is. A folder that is opened to write is also tidied as it is read.
func OpenReader(location string) (Reader, error) {
	return open(location, func(path string) (Store, error) { return newFolder(path, true) })
}

// Overlap reports whether one of two stores may lie within the other. It goes by a bucket's name alone, since an endpoint has many.
func Overlap(a, b string) (bool, error) {
	var roots []string
	for _, location := range []string{a, b} {
		store, err := OpenReader(location)
		if err != nil {
			return false, err
		}
		switch store := store.(type) {
		case bucket:
			roots = append(roots, "s3://"+store.name+"/"+store.root)
		case folder:
			roots = append(roots, strings.TrimSuffix(filepath.ToSlash(followLinks(store.root)), "/")+"/")
		}
	}
	return strings.HasPrefix(roots[0], roots[1]) || strings.HasPrefix(roots[1], roots[0]), nil
}

// followLinks resolves as much of an absolute path as exists.
func followLinks(path string) string {
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	} else if filepath.Dir(path) == path {
		return path
	}
	return filepath.Join(followLinks(filepath.Dir(path)), filepath.Base(path))
}
