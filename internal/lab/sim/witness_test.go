package sim

import (
	"context"
	"io"
	"iter"
	"slices"
	"strings"

	"capline/internal/base/blob"
)

// A witnessed store holds each call that succeeds to what the bucket did. No command would show the loss of some writes,
// such as a mark, and a second look hides many a false listing or deletion.
type witnessed struct {
	blob.Store
	bucket *spoilingStore
}

// A deed is a write of a key, or a listing of a folder.
type deed struct{ what, key string }

func (s witnessed) demand(d deed, do func() error) error {
	served := func() int {
		s.bucket.mu.Lock()
		defer s.bucket.mu.Unlock()
		return s.bucket.served[d]
	}
	before := served()
	err := do()
	if err == nil && served() == before {
		s.bucket.world.failf("a %s of %s succeeded, and the bucket never served it", d.what, d.key)
	}
	return err
}

func (s witnessed) Put(ctx context.Context, key string, r io.Reader, size int64) error {
	if s.bucket.takesInParts(key) {
		size = blob.UnknownSize
	}
	return s.demand(deed{"write", key}, func() error { return s.Store.Put(ctx, key, r, size) })
}

func (s witnessed) Create(ctx context.Context, key string, data []byte) error {
	return s.demand(deed{"write", key}, func() error { return s.Store.Create(ctx, key, data) })
}

func (s witnessed) Swap(ctx context.Context, key string, old blob.Version, value []byte) (next blob.Version, err error) {
	err = s.demand(deed{"write", key}, func() error {
		next, err = s.Store.Swap(ctx, key, old, value)
		return err
	})
	return next, err
}

func folderOf(prefix string) string {
	return strings.TrimLeft(strings.TrimSuffix(prefix, "/")+"/", "/")
}

func (s witnessed) List(ctx context.Context, prefix string) iter.Seq2[blob.Info, error] {
	return func(yield func(blob.Info, error) bool) {
		_ = s.demand(deed{"listing", folderOf(prefix)}, func() error { // The caller has had the error.
			for info, err := range s.Store.List(ctx, prefix) {
				if !yield(info, err) || err != nil {
					return err
				}
			}
			return nil
		})
	}
}

// demandGone goes by what was there before the deletion, since others may write meanwhile.
func (s witnessed) demandGone(doomed []trace, do func() error) error {
	err := do()
	for _, t := range doomed {
		if err == nil && slices.Contains(s.bucket.traces(t.Key), t) {
			s.bucket.world.failf("a deletion succeeded, and left %+v", t)
		}
	}
	return err
}

func (s witnessed) Delete(ctx context.Context, key string) error {
	doomed := slices.DeleteFunc(s.bucket.traces(key), func(t trace) bool { return t.Key != key })
	return s.demandGone(doomed, func() error { return s.Store.Delete(ctx, key) })
}

func (s witnessed) DeletePrefix(ctx context.Context, prefix string) error {
	return s.demandGone(s.bucket.traces(folderOf(prefix)), func() error { return s.Store.DeletePrefix(ctx, prefix) })
}
