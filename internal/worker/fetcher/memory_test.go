package fetcher

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/proto/spec"
	"capline/internal/proto/wire"
	"capline/internal/worker/loop"
)

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // Pools last for one.
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// slowPlacer has the rig's placer send only so many bytes of each part, in spans. change may spoil each.
func (r *rig) slowPlacer(most int, change func([]byte) []byte) {
	r.loop.Advance = func(loop.Moment) {
		for _, part := range r.parts {
			blob := r.blobs[part.want.Hash.String()]
			if rest := blob[part.taken:min(most, len(blob))]; len(rest) > 0 && !part.ended && len(part.unwritten) == 0 {
				part.take(change(rest[:min(len(rest), wire.MaxSpan)]), len(blob))
				r.fetched[false] += min(len(rest), wire.MaxSpan)
			}
		}
	}
}

func TestPartsThatAreOnTheirWayAreNotInMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 0, func(ctx context.Context, blob []byte) (int, io.Reader) {
			if len(blob) < spec.DataPartBytes {
				return servingAt(1<<30)(ctx, blob)
			}
			return servingAt(20<<10)(ctx, blob)
		})
		r.slowPlacer(3<<20, func(span []byte) []byte { return span })
		before := liveBytes()
		if r.tell(t, wire.Need{}, mirrorLead+time.Minute) || r.fetched[false] != 12<<20 {
			t.Fatalf("four parts are not coming from both: %v", r.fetched)
		}
		if grown := liveBytes() - before; grown > 2<<20 {
			t.Errorf("the download holds %d bytes", grown)
		}
		if !r.tell(t, wire.Need{}, 10*time.Minute) {
			t.Errorf("it lacks the data: %v", r.fetched)
		}
	})
}

func TestTheLoserOfARaceLeavesNoFalseBytes(t *testing.T) {
	zeros := func(data []byte) []byte { return make([]byte, len(data)) }
	t.Run("a mirror", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t, 0, func(ctx context.Context, blob []byte) (int, io.Reader) {
				return http.StatusOK, paced{bytes.NewReader(zeros(blob)), ctx, 8 << 10}
			})
			if !r.tell(t, wire.Need{}, 2*mirrorLead+time.Minute) || r.fetched[false] > len(r.content)+spec.DataPartBytes/2 {
				t.Errorf("it lacks the data, or took some twice: %v", r.fetched)
			}
		})
	})
	t.Run("a placer", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t, 0, servingAt(20<<10))
			r.slowPlacer(1000, zeros)
			if r.tell(t, wire.Need{}, 5*time.Minute) || r.doubts == 0 || r.findData(r.data).declined {
				t.Errorf("it has not turned from the placer: %v", r.fetched)
			}
			r.loop.Change(func() { r.slowPlacer(0, nil) })
			if !r.tell(t, wire.Need{}, 30*time.Minute) {
				t.Errorf("it lacks the data: %v", r.fetched)
			}
		})
	})
}

func TestASlowDiskHoldsBackThePlacersSpans(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 0, nil)
		r.parts = []*partDownload{{file: &dataFile{}, news: make(chan struct{}, 1)}} // Nothing writes its spans.
		asked := 0
		for ; asked < 10; asked++ {
			if out, _ := r.AskForData(nil, true, 0); len(out) == 0 {
				break
			}
			r.spans.open.take(make([]byte, LeastSpan), spec.DataPartBytes)
			r.spans.open = nil
		}
		if asked != mostUnwritten {
			t.Errorf("it took %d spans", asked)
		}
	})
}
