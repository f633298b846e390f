package upload

import (
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/base/must"
	"capline/internal/customer/jobdir"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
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
		u := newUploader(c)
		var lanes sync.WaitGroup
		for range waiting {
			lanes.Go(func() {
				if _, err := u.send(t.Context(), new(slice), "pack", []byte{1}); api.CodeOf(err) != api.Unavailable {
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

// lostZone has its first eight placers silent.
type lostZone struct{}

func (lostZone) RoundTrip(r *http.Request) (*http.Response, error) {
	if must.Get(strconv.Atoi(r.URL.Port())) < 8 {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(ident.Hash{1}.String()))}, nil
}

func TestALostZoneCostsEachBlobOneShortStallAtMost(t *testing.T) {
	var addrs []string
	for i := range 24 {
		addrs = append(addrs, "placer:"+strconv.Itoa(i))
	}
	synctest.Test(t, func(t *testing.T) {
		for first := range addrs {
			u := newUploader(api.NewCallerWith(api.Token{Addrs: addrs}, &http.Client{Transport: lostZone{}}))
			u.turn = first
			for blob := range 30 {
				began := time.Now()
				if _, err := u.send(t.Context(), new(slice), "pack", []byte{1}); err != nil || time.Since(began) > firstStall+time.Second {
					t.Fatalf("starting after placer %d, blob %d took %v: %v", first, blob, time.Since(began), err)
				}
			}
		}
	})
}
