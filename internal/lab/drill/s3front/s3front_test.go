package s3front

import (
	"errors"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"capline/internal/base/blob"
)

// The blob package's own tests hold the store to the contract of every other.

func start(t *testing.T, delay time.Duration) *Store {
	s, err := Start(Options{Dir: filepath.Join(t.TempDir(), "objects"), Delay: delay, Counted: func(key string) bool { return key == "input" }})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	return s
}

func TestRequestsWaitAndOnlyReadsOfInputCount(t *testing.T) {
	const delay = 20 * time.Millisecond
	s, began := start(t, delay), time.Now()
	store, err := blob.Open(s.URL())
	if err != nil {
		t.Fatal(err)
	}
	for _, key := range []string{"input", "other"} {
		err = errors.Join(err, store.Put(t.Context(), key, strings.NewReader("0123456789"), 10), store.ReadAt(t.Context(), key, make([]byte, 4), 3))
	}
	if reads, bytes := s.Served(); err != nil || reads != 1 || bytes != 4 || time.Since(began) < 4*delay {
		t.Errorf("served %d reads and %d bytes in %v: %v", reads, bytes, time.Since(began), err)
	}
}

func TestAConditionalWriteNeedsTheCurrentVersion(t *testing.T) {
	s := start(t, 0)
	put := func(want int, header, value string) (etag string) {
		t.Helper()
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodPut, "http://"+s.addr.String()+"/drill/mark", strings.NewReader("x"))
		request.Header.Set(header, value)
		response, err := http.DefaultClient.Do(request)
		if err != nil || response.Body.Close() != nil || response.StatusCode != want {
			t.Fatalf("%s: %s gave %v, %v", header, value, response, err)
		}
		return response.Header.Get("ETag")
	}
	put(http.StatusNotFound, "If-Match", `"1"`)
	first := put(http.StatusOK, "If-None-Match", "*")
	put(http.StatusPreconditionFailed, "If-None-Match", "*")
	second := put(http.StatusOK, "If-Match", first)
	put(http.StatusPreconditionFailed, "If-Match", first)
	put(http.StatusOK, "If-Match", second)
}
