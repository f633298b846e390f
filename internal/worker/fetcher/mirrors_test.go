package fetcher

import (
	"bytes"
	"context"
	"io"
	"iter"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"path"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/base/must"
	"capline/internal/base/sleep"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
	"capline/internal/proto/spec"
	"capline/internal/proto/wire"
	"capline/internal/worker/datacache"
	"capline/internal/worker/loop"
)

const rigParts = 12

// A rig is a machine with a real cache, and a placer that answers at once.
type rig struct {
	offline
	*Fetcher
	data    spec.Data
	content []byte
	blobs   map[string][]byte
	paused  bool
	doubts  int
	// fetched counts bytes by whether a mirror sent them.
	fetched map[bool]int
}

func (*rig) Reads() iter.Seq[wire.Need] { return func(func(wire.Need) bool) {} }
func (r *rig) DoubtPlacer()             { r.doubts++ }
func (r *rig) TakesData(bool) bool      { return !r.paused }

// A server answers a request for a blob.
type server func(ctx context.Context, blob []byte) (status int, body io.Reader)

type transport func(*http.Request) (*http.Response, error)

func (t transport) RoundTrip(q *http.Request) (*http.Response, error) { return t(q) }

// A paced reader gives so many bytes a second.
type paced struct {
	io.Reader
	ctx  context.Context
	rate int
}

func (p paced) Read(to []byte) (int, error) {
	n, err := p.Reader.Read(to)
	if !sleep.For(p.ctx, time.Duration(n)*time.Second/time.Duration(p.rate)) {
		return 0, p.ctx.Err()
	}
	return n, err
}

func servingAt(rate int) server {
	return func(ctx context.Context, blob []byte) (int, io.Reader) {
		return http.StatusOK, paced{bytes.NewReader(blob), ctx, rate}
	}
}

func newRig(t *testing.T, rate int64, mirror server) *rig {
	r := &rig{content: make([]byte, rigParts*spec.DataPartBytes), fetched: map[bool]int{}}
	must.Get(rand.NewChaCha8([32]byte{}).Read(r.content))
	data, index, _ := pack.IndexData(bytes.NewReader(r.content))
	r.data, r.blobs = data, map[string][]byte{data.Index.String(): index.Encode()}
	for number, hash := range index {
		r.blobs[hash.String()] = r.content[number*spec.DataPartBytes:][:spec.DataPartBytes]
	}
	l := &loop.Loop{Born: time.Now(), Log: slog.New(slog.DiscardHandler), Ctx: t.Context(), Advance: func(loop.Moment) {
		for _, part := range r.parts {
			if blob := r.blobs[part.want.Hash.String()]; !part.ended {
				part.take(blob, len(blob))
				r.fetched[false] += len(blob)
			}
		}
	}}
	r.Fetcher = New(l, r, Config{
		Store: &datacache.Cache{Dir: t.TempDir(), Limit: datacache.DefaultLimit}, Rate: rate, Forget: func(spec.Data) {},
		Fetched: func(bytes int, mirrored bool) { r.fetched[mirrored] += bytes },
		Transport: transport(func(q *http.Request) (*http.Response, error) {
			if q.URL.Host != "mirror.invalid" {
				t.Errorf("it asked %s", q.URL)
			}
			status, body := mirror(q.Context(), r.blobs[path.Base(q.URL.Path)])
			return &http.Response{StatusCode: status, Header: http.Header{"Location": {"https://elsewhere.invalid/"}}, Body: io.NopCloser(body)}, nil
		}),
	})
	r.Connect()
	r.SetMirrors("https://mirror.invalid/data")
	return r
}

// tell sends the need, and reports whether the machine has the data after some time.
func (r *rig) tell(t *testing.T, need wire.Need, wait time.Duration) bool {
	need.Job, need.Data = ident.Job{1}, r.data
	r.loop.Change(func() {
		r.needs = wire.Needs{need}
		r.reviewData()
	})
	time.Sleep(wait)
	synctest.Wait()
	file := r.findData(r.data)
	if file.path != "" && !bytes.Equal(must.Get(os.ReadFile(file.path)), r.content) {
		t.Error("the file is wrong")
	}
	return file.path != ""
}

func TestAMirrorThatFailsCostsOnlyTime(t *testing.T) {
	answering := func(status int) server {
		return func(_ context.Context, blob []byte) (int, io.Reader) { return status, bytes.NewReader(blob) }
	}
	for name, c := range map[string]struct {
		mirror server
		within time.Duration
	}{
		"is sound":  {answering(http.StatusOK), time.Second},
		"lacks it":  {answering(http.StatusNotFound), time.Second},
		"redirects": {answering(http.StatusFound), time.Second},
		"stalls":    {servingAt(1), 2 * mirrorPatience},
		"trickles":  {servingAt(4 << 10), mirrorLead + time.Minute},
		"lies": {func(_ context.Context, blob []byte) (int, io.Reader) {
			return http.StatusOK, bytes.NewReader(make([]byte, len(blob)))
		}, time.Second},
		"never ends": {func(context.Context, []byte) (int, io.Reader) { return http.StatusOK, rand.NewChaCha8([32]byte{1}) }, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t, 0, c.mirror)
				if !r.tell(t, wire.Need{}, c.within) || (r.fetched[false] == 0) != (name == "is sound") {
					t.Errorf("it lacks the data, or took it from the wrong place: %v", r.fetched)
				}
			})
		})
	}
}

func TestAMirrorIsNotReadPastTheVolunteersRateOrDuringAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, spec.DataPartBytes, servingAt(1<<40))
		if r.paused = true; r.tell(t, wire.Need{}, time.Minute) || r.fetched[true] > 0 {
			t.Errorf("a paused machine fetched %v", r.fetched)
		}
		r.loop.Change(func() { r.paused = false })
		if r.tell(t, wire.Need{}, (rigParts-1)*time.Second) || !r.tell(t, wire.Need{}, 3*time.Second) {
			t.Errorf("it did not take a second a part: %v", r.fetched)
		}
	})
}

func TestDataThatJobsCanDoWithoutIsFetchedOnlyIfItWouldComeInTime(t *testing.T) {
	for rate, inTime := range map[int]bool{1 << 20: true, 64 << 10: false} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t, 0, servingAt(rate))
			if r.tell(t, wire.Need{Optional: true}, time.Hour) || len(r.fetched) > 0 {
				t.Errorf("for a job of no length it fetched %v", r.fetched)
			}
			if r.tell(t, wire.Need{Optional: true, Minutes: 1}, 10*time.Minute) != inTime {
				t.Errorf("at %d bytes a second it fetched %v", rate, r.fetched)
			}
			if !r.tell(t, wire.Need{}, 3*time.Minute) || r.fetched[true] > len(r.content)+spec.DataPartBytes {
				t.Errorf("for a job that lacks owners it fetched %v", r.fetched)
			}
			clear(r.fetched)
			r.loop.Change(func() {
				r.needs = nil
				r.reviewData()
			})
			if !r.tell(t, wire.Need{Optional: true}, 0) || len(r.fetched) > 0 {
				t.Errorf("it does not offer data that it has, or fetched %v", r.fetched)
			}
		})
	}
}

// A largerStore makes its data seem a model of 5 GB.
type largerStore struct{ Store }

func (s largerStore) Lacks(data spec.Data) int64 { return 100 * s.Store.Lacks(data) }

// The whole fleet turns to the mirror at the same moment.
func TestASlowStartPutsADownloadOffOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		crowdedUntil := time.Now().Add(5 * time.Second)
		r := newRig(t, 0, func(ctx context.Context, blob []byte) (int, io.Reader) {
			if time.Now().Before(crowdedUntil) {
				return servingAt(512<<10)(ctx, blob)
			}
			return servingAt(1<<30)(ctx, blob)
		})
		r.config.Store = largerStore{r.config.Store}
		need := wire.Need{Optional: true, Minutes: 8}
		if r.tell(t, need, time.Minute) || !r.tell(t, need, time.Minute) {
			t.Errorf("it fetched %v", r.fetched)
		}
	})
}
