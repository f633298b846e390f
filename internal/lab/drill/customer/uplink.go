package customer

import (
	"io"
	"net/http"
	"sync"
	"time"

	"capline/client"
	"capline/internal/lab/drill/link"
)

// sendBuffer is how far an upload may run ahead of its link, so that a late wake-up costs no rate.
const sendBuffer = 10 * time.Millisecond

// An Uplink is a customer's link, which all its uploads share.
type Uplink struct {
	*http.Transport
	line link.Line

	mu sync.Mutex
	// stored has the size of each blob that a placer took.
	stored map[string]int64
}

// Connect sends a client's uploads over a link of the given rate, which is nil for no limit.
func Connect(c *client.Client, mbit *float64) *Uplink {
	calls := c.Caller().HTTP()
	u := &Uplink{Transport: calls.Transport.(*http.Transport), stored: map[string]int64{}}
	if mbit != nil {
		u.line.Mbit = *mbit
	}
	calls.Transport = u
	return u
}

// RoundTrip implements http.RoundTripper.
func (u *Uplink) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method != http.MethodPut || request.Body == nil {
		return u.Transport.RoundTrip(request)
	}
	request = request.Clone(request.Context())
	request.Body = slowBody{request.Body, &u.line}
	response, err := u.Transport.RoundTrip(request)
	if err == nil && response.StatusCode == http.StatusOK {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.stored[request.URL.Path] = request.ContentLength
	}
	return response, err
}

// Stored is the size of all that the customer has put in the blob store.
func (u *Uplink) Stored() (bytes int64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, size := range u.stored {
		bytes += size
	}
	return bytes
}

type slowBody struct {
	io.ReadCloser
	line *link.Line
}

func (b slowBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	time.Sleep(time.Until(b.line.Send(time.Now(), n)) - sendBuffer)
	return n, err
}
