package placer

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"capline/internal/proto/api"
)

// A stalledBody counts its first read, which lasts a minute.
type stalledBody struct{ read *atomic.Int64 }

func (b stalledBody) Read([]byte) (int, error) {
	b.read.Add(1)
	time.Sleep(time.Minute)
	return 0, io.ErrUnexpectedEOF
}

func TestPartsOfListsAreReadAFewAtATimeAndSlowOnesHoldUpNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const calls = 200
		r := &relay{bulky: semaphore.NewWeighted(bulkyBytes)}
		r.calls.limit = relayBytes
		var read atomic.Int64
		var all sync.WaitGroup
		for range calls {
			call := httptest.NewRequestWithContext(t.Context(), http.MethodPost, api.CallPath, stalledBody{&read})
			call.ContentLength = api.ListPartBytes
			all.Go(func() { r.ServeHTTP(httptest.NewRecorder(), call) })
		}
		if synctest.Wait(); read.Load() != bulkyBytes/api.ListPartBytes {
			t.Errorf("%d are read at once", read.Load())
		}
		if time.Sleep(bulkyPatience + time.Millisecond); read.Load() != calls {
			t.Errorf("only %d are read in the end", read.Load())
		}
		all.Wait()
	})
}
