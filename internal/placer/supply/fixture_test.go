package supply

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"capline/internal/base/blob"
	"capline/internal/base/codec"
	"capline/internal/lab/packtest"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
)

var (
	quiet   = slog.New(slog.DiscardHandler)
	errDown = errors.New("the store at 10.1.2.3 is down")
)

// remote hides that a store is a folder, and can fail, hang, or be slow with whole blobs.
type remote struct {
	blob.Store
	down, hung atomic.Bool
	getTakes   time.Duration
	drips      bool
	// requests and bytes count what it has served of packs.
	requests, bytes atomic.Int64
}

func (r *remote) trouble(ctx context.Context) error {
	if r.hung.Load() {
		<-ctx.Done()
		return ctx.Err()
	}
	if r.down.Load() {
		return errDown
	}
	return nil
}

func (r *remote) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	if err := r.trouble(ctx); err != nil {
		return nil, err
	}
	time.Sleep(r.getTakes)
	body, err := r.Store.Get(ctx, key)
	if strings.Contains(key, string(pack.Packs)) {
		info, _ := r.Stat(ctx, key)
		r.requests.Add(1)
		r.bytes.Add(info.Size)
	}
	if err == nil && r.drips {
		body = dripping{body, ctx}
	}
	return body, err
}

func (r *remote) ReadAt(ctx context.Context, key string, p []byte, off int64) error {
	if err := r.trouble(ctx); err != nil {
		return err
	}
	r.requests.Add(1)
	r.bytes.Add(int64(len(p)))
	return r.Store.ReadAt(ctx, key, p, off)
}

func (r *remote) Put(ctx context.Context, key string, body io.Reader, size int64) error {
	if err := r.trouble(ctx); err != nil {
		return err
	}
	return r.Store.Put(ctx, key, body, size)
}

func (r *remote) Create(ctx context.Context, key string, data []byte) error {
	if err := r.trouble(ctx); err != nil {
		return err
	}
	return r.Store.Create(ctx, key, data)
}

type fixture struct {
	testing.TB
	*Supply
	files  blob.Local
	remote *remote
}

func newFolder(t testing.TB) blob.Local {
	store, err := blob.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	return store.(blob.Local)
}

func newFixture(t testing.TB, mapped bool, cacheBytes int64) *fixture {
	f := &fixture{TB: t, files: newFolder(t)}
	f.remote = &remote{Store: f.files}
	var store blob.Store = f.remote
	if mapped {
		store = f.files
	}
	f.Supply = New(store, Options{CacheBytes: cacheBytes, Log: quiet})
	t.Cleanup(f.Close)
	return f
}

func onBothStores(t *testing.T, test func(t *testing.T, f *fixture)) {
	t.Run("folder", func(t *testing.T) { test(t, newFixture(t, true, 0)) })
	t.Run("remote", func(t *testing.T) { test(t, newFixture(t, false, 0)) })
}

type storedJob struct {
	packtest.Job
	name     Job
	manifest *pack.Manifest
}

func (f *fixture) storeJob(number byte, groups uint32, recordBytes, packBytes int) storedJob {
	return f.storeSized(number, groups, packBytes, func(group uint32) int { return recordBytes + int(group%13) })
}

func (f *fixture) storeSized(number byte, groups uint32, packBytes int, size func(group uint32) int) storedJob {
	return f.storeAs(packtest.Job{ID: ident.Job{number}, Groups: groups, PackBytes: packBytes, Size: size})
}

func (f *fixture) storeAs(j packtest.Job) storedJob {
	manifest, hash, err := j.Store(f.Context(), f.files)
	if err != nil {
		f.Fatal(err)
	}
	return storedJob{j, Job{j.ID, hash}, manifest}
}

func (j storedJob) want(groups ...uint32) []byte {
	want := []byte("before")
	for _, group := range groups {
		want = codec.AppendBytes(want, j.AppendRecord(nil, group))
	}
	return want
}

// Append does as a placer does for a batch that it does not borrow.
func (f *fixture) Append(ctx context.Context, dst []byte, job Job, groups []uint32) ([]byte, error) {
	if full, ok := f.TryAppend(dst, job, groups); ok {
		return full, nil
	}
	return f.Complete(ctx, dst, NewBatch(job, groups))
}

// deliver checks that Append gives the right records.
func (f *fixture) deliver(j storedJob, groups ...uint32) {
	f.Helper()
	if got, err := f.Append(f.Context(), []byte("before"), j.name, groups); err != nil || !bytes.Equal(got, j.want(groups...)) {
		f.Errorf("groups %v: got %d bytes that are not the %d wanted, %v", groups, len(got), len(j.want(groups...)), err)
	}
}

// sweep delivers each group of a job.
func (f *fixture) sweep(j storedJob) {
	f.Helper()
	for group := range j.Groups {
		f.deliver(j, group)
	}
}

// sweepUntilResident sweeps a job until its ranged reads have paid for a group's pack.
func (f *fixture) sweepUntilResident(j storedJob, group uint32) {
	f.Helper()
	for range 1000 {
		if f.sweep(j); f.isResident(j, group) {
			return
		}
		time.Sleep(time.Millisecond)
	}
	f.Errorf("the pack is not loaded again: %+v", f.Stats())
}

func (f *fixture) isResident(j storedJob, group uint32) bool {
	in := f.known(j.name)
	if in == nil {
		return false
	}
	got, err := in.shelfOf(group).appendHeld([]byte("before"), group, pack.MaxRecord)
	if err == nil && !bytes.Equal(got, j.want(group)) {
		f.Errorf("group %d: the cache holds wrong bytes", group)
	}
	return err == nil
}

func (f *fixture) packFile(j storedJob, number int) (path string, data []byte) {
	path, err := f.files.Path(j.manifest.PackKey(number, j.manifest.Layouts()[number]))
	if err == nil {
		data, err = os.ReadFile(path)
	}
	if err != nil {
		f.Fatal(err)
	}
	return path, data
}

func (f *fixture) write(path string, data []byte) {
	if err := os.WriteFile(path, data, 0o600); err != nil {
		f.Fatal(err)
	}
}
