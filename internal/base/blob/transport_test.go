package blob

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/base/must"
	"capline/internal/base/sleep"
)

func TestTheLibrarysTransportCutsOffNoStoreThatJoinsParts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport := must.Get(newTransport(false, ""))
		transport.Proxy, transport.DialContext = nil, func(context.Context, string, string) (net.Conn, error) {
			near, far := net.Pipe()
			go func() {
				defer func() { _ = far.Close() }()
				if _, err := http.ReadRequest(bufio.NewReader(far)); err == nil && sleep.For(t.Context(), 15*time.Minute) {
					_, _ = io.WriteString(far, "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
				}
			}()
			return near, nil
		}
		watch := &stallWatch{next: transport}
		var err error
		for range 4 { // Its guess doubles from two minutes.
			var answer *http.Response
			if answer, err = watch.RoundTrip(must.Get(http.NewRequestWithContext(t.Context(), http.MethodPost, "http://store.invalid/?uploadId=1", nil))); err == nil {
				_ = answer.Body.Close()
				return
			}
		}
		t.Error(err)
	})
}
