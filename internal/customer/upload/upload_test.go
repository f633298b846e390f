package upload

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/customer/jobdir"
	"capline/internal/proto/api"
)

// busyPlacers take no upload, and count the other calls, which they never answer.
type busyPlacers struct{ calls atomic.Int32 }

func (p *busyPlacers) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == api.CallPath {
		p.calls.Add(1)
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	return &http.Response{StatusCode: http.StatusServiceUnavailable, Body: http.NoBody}, nil
}

func callsWhileWaiting(t *testing.T, waiting int) (calls int32) {
	synctest.Test(t, func(t *testing.T) {
		var placers busyPlacers
		c := api.NewCallerVia(api.Token{Role: api.Customer, Addrs: []string{"placer:1"}, Cluster: api.Identity{Envelope: api.EnvelopePublic(api.EnvelopeKey([32]byte{1}))}}, nil)
		c.HTTP().Transport, c.Patience = &placers, time.Minute
		u := New(c, nil, "")
		var lanes sync.WaitGroup
		for range waiting {
			lanes.Go(func() {
				if _, err := u.send(t.Context(), "pack", []byte{1}); api.CodeOf(err) != api.Unavailable {
					t.Errorf("got %v", err)
				}
			})
		}
		lanes.Wait()
		calls = placers.calls.Load()
	})
	return calls
}

func TestOneLaneAsksTheLedgersForAllThatWait(t *testing.T) {
	if one, all := callsWhileWaiting(t, 1), callsWhileWaiting(t, jobdir.WorkingPacks); one == 0 || all > 2*one {
		t.Errorf("one lane made %d calls, and all together %d", one, all)
	}
}
