package api

import (
	"bytes"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

// A breakingLine brings part of its first reply for a minute, and then breaks.
type breakingLine struct{ bytes int }

func (l *breakingLine) Read(p []byte) (int, error) {
	p = p[:min(len(p), headwayBytes)]
	if l.bytes += len(p); l.bytes > 60*headwayBytes {
		return 0, io.ErrUnexpectedEOF
	}
	time.Sleep(time.Duration(len(p)) * time.Second / headwayBytes)
	return len(p), nil
}

func (l *breakingLine) RoundTrip(r *http.Request) (*http.Response, error) {
	body := io.Reader(l)
	if l.bytes > 0 {
		sealed, _ := io.ReadAll(r.Body)
		_, key, _ := OpenCall(clusterKey, sealed)
		body = bytes.NewReader(key.Seal(Who{}, nil))
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(body)}, nil
}

func TestPatienceCountsFromACallsLastHeadway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		caller := NewCallerWith(testToken("127.0.0.1:1"), &http.Client{Transport: new(breakingLine)})
		caller.Patience = 20 * time.Second
		if _, err := WhoAmI.Call(t.Context(), caller, None{}); err != nil {
			t.Error(err)
		}
	})
}
