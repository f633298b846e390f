package sim

import (
	"bytes"
	"context"
	"errors"
	"io"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"capline/internal/base/blob"
	"capline/internal/base/sleep"
)

// A bucket is the blob store's contents.
type bucket struct {
	// delay is the most that a request, or its answer, takes.
	delay time.Duration
	// approached, if set, sees each request before it leaves, and may keep it waiting.
	approached func(*host, access)

	// outages counts the faults that fail all of its requests.
	outages int
	// witnesses has the cluster's other buckets, by location.
	witnesses sync.Map

	mu    sync.Mutex
	blobs map[string][]byte
}

// watch sets approached while servers run.
func (b *bucket) watch(approached func(*host, access)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.approached = approached
}

// A storeLine is one process's way to the bucket, and implements blob.Store.
type storeLine struct {
	*process
	bucket *bucket
}

var errStore = errors.New("the simulated store failed")

// An access is what a request does, to a key or a prefix.
type access struct {
	key    string
	writes bool
}

// A refusal makes the store fail the writes under one prefix, and perhaps the reads, while it serves all else.
type refusal struct {
	prefix string
	reads  bool
}

var prefixes = []string{"archives/", "clusters/", "jobs/", "keys/", "logs/", "marks/", "register/", "uploads/"}

func (w *world) refuse(r refusal) (undo func()) {
	return w.network.impose(func(count int) { w.network.refusals[r] += count })
}

func (n *network) refuses(a access) bool {
	for r, count := range n.refusals {
		if count > 0 && strings.HasPrefix(a.key, r.prefix) && (a.writes || r.reads) {
			return true
		}
	}
	return false
}

// request runs act at the store, unless a fault loses the request. One may lose the answer instead,
// or hold the request until after its caller has given up.
func (s storeLine) request(ctx context.Context, a access, act func(blobs map[string][]byte) error) error {
	n, h := s.network, s.host
	var fails, flaky bool
	arrived := func() bool {
		fails, flaky = s.dead || h.storeFails > 0 || s.bucket.outages > 0 || n.refuses(a), h.storeFlaky > 0
		return s.dead || h.storeHangs == 0
	}
	run := func() error {
		s.bucket.mu.Lock()
		defer s.bucket.mu.Unlock()
		return act(s.bucket.blobs)
	}
	s.bucket.mu.Lock()
	approached := s.bucket.approached
	s.bucket.mu.Unlock()
	if approached != nil {
		approached(h, a)
	}
	if !sleep.For(ctx, time.Microsecond+n.upTo(s.bucket.delay)+n.delayOf(h, storeHost, 0)) {
		return ctx.Err()
	}
	if err := n.await(ctx, arrived); err != nil {
		go func() {
			if n.await(context.WithoutCancel(ctx), arrived) == nil && !fails && n.chance(0.5) {
				_ = run() // nobody is left to hear
			}
		}()
		return err
	}
	if fails || flaky && n.chance(0.15) {
		return errStore
	}
	err := run()
	if !sleep.For(ctx, n.upTo(s.bucket.delay)+n.delayOf(storeHost, h, 0)) {
		return ctx.Err()
	}
	if flaky && n.chance(0.15) {
		return errStore
	}
	return err
}

// read passes its answer through a channel, since act may run after request has returned.
func read[T any](ctx context.Context, s storeLine, key string, act func(blobs map[string][]byte) (T, error)) (none T, err error) {
	answer := make(chan T, 1)
	err = s.request(ctx, access{key: key}, func(blobs map[string][]byte) error {
		value, err := act(blobs)
		answer <- value
		return err
	})
	if err != nil {
		return none, err
	}
	return <-answer, nil
}

func (s storeLine) fetch(ctx context.Context, key string) ([]byte, error) {
	return read(ctx, s, key, func(blobs map[string][]byte) ([]byte, error) {
		if data, found := blobs[key]; found {
			return data, nil
		}
		return nil, blob.ErrNotFound
	})
}

func (s storeLine) Put(ctx context.Context, key string, r io.Reader, size int64) error {
	data, err := io.ReadAll(r)
	if err != nil {
		return err
	}
	if size != blob.UnknownSize && size != int64(len(data)) {
		return blob.ErrSize
	}
	if !s.network.stream(ctx, s.host, storeHost, len(data)) {
		return ctx.Err()
	}
	return s.request(ctx, access{key, true}, func(blobs map[string][]byte) error {
		blobs[key] = data
		return nil
	})
}

func (s storeLine) Create(ctx context.Context, key string, data []byte) error {
	data = slices.Clone(data)
	return s.request(ctx, access{key, true}, func(blobs map[string][]byte) error {
		if _, found := blobs[key]; found {
			return blob.ErrExists
		}
		blobs[key] = data
		return nil
	})
}

func (s storeLine) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	data, err := s.fetch(ctx, key)
	if err != nil {
		return nil, err
	}
	body := bytes.NewReader(data)
	return io.NopCloser(readerFunc(func(p []byte) (int, error) {
		n, err := body.Read(p)
		if !s.network.stream(ctx, storeHost, s.host, n) {
			return 0, ctx.Err()
		}
		return n, err
	})), nil
}

type readerFunc func([]byte) (int, error)

func (read readerFunc) Read(p []byte) (int, error) { return read(p) }

func (s storeLine) ReadAt(ctx context.Context, key string, p []byte, off int64) error {
	data, err := s.fetch(ctx, key)
	if err != nil {
		return err
	}
	if off < 0 || off+int64(len(p)) > int64(len(data)) {
		return blob.ErrRange
	}
	copy(p, data[off:])
	if !s.network.stream(ctx, storeHost, s.host, len(p)) {
		return ctx.Err()
	}
	return nil
}

func (s storeLine) Stat(ctx context.Context, key string) (blob.Info, error) {
	data, err := s.fetch(ctx, key)
	return blob.Info{Key: key, Size: int64(len(data))}, err
}

func (s storeLine) Delete(ctx context.Context, key string) error {
	return s.request(ctx, access{key, true}, func(blobs map[string][]byte) error {
		delete(blobs, key)
		return nil
	})
}

func isUnder(key, prefix string) bool {
	return prefix == "" || strings.HasPrefix(key, strings.TrimSuffix(prefix, "/")+"/")
}

func (s storeLine) List(ctx context.Context, prefix string) iter.Seq2[blob.Info, error] {
	return func(yield func(blob.Info, error) bool) {
		listed, err := read(ctx, s, prefix, func(blobs map[string][]byte) (listed []blob.Info, _ error) {
			for key, data := range blobs {
				if isUnder(key, prefix) {
					listed = append(listed, blob.Info{Key: key, Size: int64(len(data))})
				}
			}
			return listed, nil
		})
		if err != nil {
			yield(blob.Info{}, err)
		}
		for _, info := range listed {
			if !yield(info, nil) {
				return
			}
		}
	}
}

func (s storeLine) Traces(ctx context.Context, prefix string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		s.List(ctx, prefix)(func(info blob.Info, err error) bool { return yield(info.Key, err) })
	}
}

func (s storeLine) DeletePrefix(ctx context.Context, prefix string) error {
	return s.request(ctx, access{prefix, true}, func(blobs map[string][]byte) error {
		maps.DeleteFunc(blobs, func(key string, _ []byte) bool { return isUnder(key, prefix) })
		return nil
	})
}

// Load gives a cell's value as its version, as S3's ETags in effect do.
func (s storeLine) Load(ctx context.Context, key string) ([]byte, blob.Version, error) {
	value, err := s.fetch(ctx, key)
	return slices.Clone(value), blob.Version(value), err
}

func (s storeLine) Swap(ctx context.Context, key string, old blob.Version, value []byte) (blob.Version, error) {
	next := blob.Version(value)
	return next, s.request(ctx, access{key, true}, func(blobs map[string][]byte) error {
		if blob.Version(blobs[key]) != old {
			return blob.ErrChanged
		}
		blobs[key] = []byte(next)
		return nil
	})
}
