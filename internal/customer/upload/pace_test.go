package upload

import (
	"crypto/sha256"
	"io"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/base/must"
	"capline/internal/base/sleep"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// pacedPlacers take so long for an upload, and tell of headway meanwhile.
type pacedPlacers struct {
	seconds  func(addr string) int
	attempts atomic.Int32
}

func (p *pacedPlacers) RoundTrip(r *http.Request) (*http.Response, error) {
	p.attempts.Add(1)
	for range p.seconds(r.Host) {
		if !sleep.For(r.Context(), time.Second) {
			return nil, r.Context().Err()
		}
		must.Get(0, httptrace.ContextClientTrace(r.Context()).Got1xxResponse(http.StatusProcessing, nil))
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(string(must.Get(ident.Hash(sha256.Sum256(nil)).MarshalText()))))}, nil
}

// upload sends packs in two lanes, and returns how long that took.
func (p *pacedPlacers) upload(t *testing.T, packs int, addrs ...string) time.Duration {
	c := api.NewCallerVia(api.Token{Role: api.Customer, Addrs: addrs}, nil)
	defer c.Close()
	c.HTTP().Transport = p
	u, began := newUploader(c), time.Now()
	var lanes sync.WaitGroup
	for range 2 {
		lanes.Go(func() {
			for range packs / 2 {
				if _, err := u.send(t.Context(), new(slice), "pack", make([]byte, 4<<20)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	lanes.Wait()
	return time.Since(began)
}

func TestAPlacerThatCrawlsIsLeftForAQuickOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		placers := pacedPlacers{seconds: func(addr string) int { return map[string]int{"slow:1": 250, "quick:1": 1}[addr] }}
		if took := placers.upload(t, 8, "slow:1", "quick:1"); took > 30*time.Second {
			t.Errorf("the upload took %v", took)
		}
	})
}

func TestALinkThatIsSlowToEveryPlacerIsBorneWith(t *testing.T) {
	addrs := strings.Fields("a:1 b:1 c:1 d:1 e:1 f:1 g:1 h:1")
	for quickFor, mostAttempts := range map[time.Duration]int32{0: 20, 4 * time.Second: 32} {
		synctest.Test(t, func(t *testing.T) {
			slowFrom := time.Now().Add(quickFor)
			placers := pacedPlacers{seconds: func(string) int { return map[bool]int{true: 1, false: 250}[time.Now().Before(slowFrom)] }}
			if placers.upload(t, 20, addrs...); placers.attempts.Load() > mostAttempts {
				t.Errorf("on a link that was quick for %v, 20 packs took %d attempts", quickFor, placers.attempts.Load())
			}
		})
	}
}
