package escrow

import (
	"bytes"
	"io"
	"net/http"
	"testing"

	"capline/internal/proto/layout"
)

// A framer reads a body as HTTP/2 does, which makes a frame of each read.
type framer struct{ largest, total int }

func (f *framer) RoundTrip(r *http.Request) (*http.Response, error) {
	for buffer := make([]byte, 512<<10); ; {
		n, err := r.Body.Read(buffer)
		if f.largest, f.total = max(f.largest, n), f.total+n; err != nil {
			return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, r.Body.Close()
		}
	}
}

func TestACopyGoesInFramesThatASlowLineCarriesBeforeAPing(t *testing.T) {
	const size, perSecond = 1 << 20, 300_000 / 8
	var f framer
	s := &Store{config: Config{Client: &http.Client{Transport: &f}}}
	open := func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(make([]byte, size))), nil }
	if err := s.send(t.Context(), layout.Node{ID: 2, Addr: "127.0.0.1"}, label{}, open); err != nil || f.total != size || f.largest > perSecond {
		t.Fatalf("%+v, %v", f, err)
	}
}
