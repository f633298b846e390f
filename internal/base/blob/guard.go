package blob

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
)

// Guard returns a store that changes nothing, and calls nothing absent, unless check passes at that moment.
// So the empty folder under a share that is not mounted cannot pass for the share. A read that finds its blob
// costs nothing more, and nor does a swap of a cell that exists.
func Guard(store Store, check func(context.Context) error) Store {
	g := guarded{store, check}
	if local, ok := store.(Local); ok {
		return guardedLocal{g, local}
	}
	return g
}

type guarded struct {
	store Store
	check func(context.Context) error
}

type guardedLocal struct {
	guarded
	local Local
}

func (g guarded) doubt(ctx context.Context, err error) error {
	if errors.Is(err, ErrNotFound) {
		return cmp.Or(g.check(ctx), err)
	}
	return err
}

func (g guarded) checked(ctx context.Context, change func() error) error {
	if err := g.check(ctx); err != nil {
		return err
	}
	return change()
}

func (g guarded) Put(ctx context.Context, key string, r io.Reader, size int64) error {
	return g.checked(ctx, func() error { return g.store.Put(ctx, key, r, size) })
}

func (g guarded) Create(ctx context.Context, key string, data []byte) error {
	return g.checked(ctx, func() error { return g.store.Create(ctx, key, data) })
}

func (g guarded) Delete(ctx context.Context, key string) error {
	return g.checked(ctx, func() error { return g.store.Delete(ctx, key) })
}

func (g guarded) DeletePrefix(ctx context.Context, prefix string) error {
	return g.checked(ctx, func() error { return g.store.DeletePrefix(ctx, prefix) })
}

func (g guarded) Swap(ctx context.Context, key string, old Version, value []byte) (Version, error) {
	if old == "" {
		if err := g.check(ctx); err != nil {
			return "", err
		}
	}
	return g.store.Swap(ctx, key, old, value)
}

func (g guarded) CellLimit() int { return g.store.CellLimit() }

func (g guarded) List(ctx context.Context, prefix string) iter.Seq2[Info, error] {
	return func(yield func(Info, error) bool) {
		if err := g.check(ctx); err != nil {
			yield(Info{}, err)
			return
		}
		g.store.List(ctx, prefix)(yield)
	}
}

func (g guarded) Traces(ctx context.Context, prefix string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		if err := g.check(ctx); err != nil {
			yield("", err)
			return
		}
		g.store.Traces(ctx, prefix)(yield)
	}
}

func (g guarded) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	body, err := g.store.Get(ctx, key)
	return body, g.doubt(ctx, err)
}

func (g guarded) ReadAt(ctx context.Context, key string, p []byte, off int64) error {
	return g.doubt(ctx, g.store.ReadAt(ctx, key, p, off))
}

func (g guarded) Stat(ctx context.Context, key string) (Info, error) {
	info, err := g.store.Stat(ctx, key)
	return info, g.doubt(ctx, err)
}

func (g guarded) Load(ctx context.Context, key string) ([]byte, Version, error) {
	value, version, err := g.store.Load(ctx, key)
	return value, version, g.doubt(ctx, err)
}

func (g guardedLocal) Path(key string) (string, error) {
	path, err := g.local.Path(key)
	return path, g.doubt(context.Background(), err)
}
