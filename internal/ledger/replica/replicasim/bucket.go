package replicasim

import (
	"bytes"
	"context"
	"io"
	"iter"
	"maps"
	"slices"
	"strconv"
	"strings"

	"capline/internal/base/blob"
)

// A bucket is a blob store in memory, with the calls that replicas make. It never fails: a line to it may.
type bucket struct {
	blob.Store
	objects map[string]object
	// writes counts the blobs and cells that it has taken, and swaps the cells alone.
	writes, swaps int
	cellLimit     int
}

type object struct {
	data    []byte
	version blob.Version
}

func newBucket(cellLimit int) *bucket {
	return &bucket{objects: map[string]object{}, cellLimit: cellLimit}
}

func (b *bucket) CellLimit() int { return b.cellLimit }

// contents returns a copy, which may later replace the bucket's objects.
func (b *bucket) contents() map[string]object { return maps.Clone(b.objects) }

func (b *bucket) write(key string, data []byte) blob.Version {
	b.writes++
	b.objects[key] = object{data, blob.Version(strconv.Itoa(b.writes))}
	return b.objects[key].version
}

func (b *bucket) keys(prefix string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(b.objects)), func(key string) bool { return !strings.HasPrefix(key, prefix) })
}

func (b *bucket) lose(prefix string) {
	maps.DeleteFunc(b.objects, func(key string, _ object) bool { return strings.HasPrefix(key, prefix) })
}

func (b *bucket) Put(_ context.Context, key string, r io.Reader, _ int64) error {
	data, err := io.ReadAll(r)
	if err == nil {
		b.write(key, data)
	}
	return err
}

func (b *bucket) Load(_ context.Context, key string) ([]byte, blob.Version, error) {
	found, ok := b.objects[key]
	if !ok {
		return nil, "", blob.ErrNotFound
	}
	return found.data, found.version, nil
}

func (b *bucket) Swap(_ context.Context, key string, old blob.Version, value []byte) (blob.Version, error) {
	if b.objects[key].version != old {
		return "", blob.ErrChanged
	}
	b.swaps++
	return b.write(key, value), nil
}

func (b *bucket) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	data, _, err := b.Load(ctx, key)
	return io.NopCloser(bytes.NewReader(data)), err
}

func (b *bucket) Stat(ctx context.Context, key string) (blob.Info, error) {
	data, _, err := b.Load(ctx, key)
	return blob.Info{Key: key, Size: int64(len(data))}, err
}

func (b *bucket) Delete(_ context.Context, key string) error {
	delete(b.objects, key)
	return nil
}

func (b *bucket) List(_ context.Context, prefix string) iter.Seq2[blob.Info, error] {
	return func(yield func(blob.Info, error) bool) {
		for _, key := range b.keys(prefix) {
			if !yield(blob.Info{Key: key, Size: int64(len(b.objects[key].data))}, nil) {
				return
			}
		}
	}
}

func (b *bucket) Traces(ctx context.Context, prefix string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		b.List(ctx, prefix)(func(info blob.Info, err error) bool { return yield(info.Key, err) })
	}
}
