package replicasim

import (
	"bytes"
	"context"
	"io"
	"iter"
	"path"
	"slices"
	"strings"
	"time"

	"capline/internal/base/blob"
)

// A storeLine is one node's way to the segments and snapshots. A write that fails may still land, long after.
type storeLine struct {
	*bucket
	sim  *Sim
	node *node
}

// unixTime starts well after zero, as a real clock does.
func (s *Sim) unixTime() int64 { return 1_000_000_000 + int64(s.now/time.Second) }

func (l storeLine) fails() bool {
	return l.node.storeless || l.sim.chance(l.sim.Conditions.StoreFailures)
}

func (l storeLine) change(refused bool, do func()) error {
	s := l.sim
	if refused {
		return errStore
	}
	if !l.fails() {
		do()
		return nil
	}
	if !l.node.storeless && s.chance(0.5) {
		s.After(s.upTo(s.upTo(10*time.Second)), do)
	}
	return errStore
}

func (l storeLine) Put(ctx context.Context, key string, r io.Reader, size int64) error {
	data, err := io.ReadAll(r)
	if err != nil {
		return err
	}
	err = l.change(l.sim.Conditions.RefusesLogWrites, func() { _ = l.bucket.Put(ctx, key, bytes.NewReader(data), size) })
	if l.sim.options.Bug == UnstoredSegments && strings.Contains(key, "/segment-") {
		return nil
	}
	return err
}

func (l storeLine) Delete(ctx context.Context, key string) error {
	if keys := l.keys(path.Dir(key)); l.sim.options.Bug == GreedyCollection && len(keys) > 0 {
		delete(l.objects, keys[(slices.Index(keys, key)+1)%len(keys)])
	}
	return l.change(l.sim.Conditions.RefusesLogDeletions, func() { _ = l.bucket.Delete(ctx, key) })
}

func (l storeLine) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	if l.fails() {
		return nil, errStore
	}
	return l.bucket.Get(ctx, key)
}

func (l storeLine) List(ctx context.Context, prefix string) iter.Seq2[blob.Info, error] {
	if l.fails() {
		return func(yield func(blob.Info, error) bool) { yield(blob.Info{}, errStore) }
	}
	return l.bucket.List(ctx, prefix)
}
