package blob

import "net/http"

// versionListingsAtOnce is for each process. See journal/million-on-many-hosts.md.
const versionListingsAtOnce = 2

// A turnstile has listings of versions wait here, and not at the store. Each costs SeaweedFS an entry for every job, even if its
// caller has left. So hundreds at once would all outlast their callers and be repeated, and marks would wait among them.
type turnstile struct {
	next   http.RoundTripper
	inside chan struct{}
}

func newTurnstile(next http.RoundTripper) turnstile {
	return turnstile{next, make(chan struct{}, versionListingsAtOnce)}
}

// RoundTrip lets a swap's own listing pass, since answers wait for that.
func (t turnstile) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method == http.MethodGet && r.URL.Query().Has("versions") && r.Context().Value(unhedgedKey{}) == nil {
		select {
		case t.inside <- struct{}{}:
			defer func() { <-t.inside }()
		case <-r.Context().Done():
			return nil, r.Context().Err()
		}
	}
	return t.next.RoundTrip(r)
}
