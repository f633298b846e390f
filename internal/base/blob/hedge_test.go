package blob

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/base/must"
	"capline/internal/base/sleep"
)

// A fate is how a store treats one try.
type fate struct {
	takes  time.Duration
	status int
	code   string
}

// A fated store gives its tries these fates in turn, and the last to all that follow.
type fated struct {
	fates []fate
	tries atomic.Int64
}

func (s *fated) RoundTrip(r *http.Request) (*http.Response, error) {
	f := s.fates[min(int(s.tries.Add(1)), len(s.fates))-1]
	if body, _ := io.ReadAll(r.Body); string(body) != "value" {
		f.status = http.StatusBadRequest
	}
	if !sleep.For(r.Context(), f.takes) {
		return nil, r.Context().Err()
	}
	return &http.Response{StatusCode: f.status, Body: io.NopCloser(strings.NewReader("<Code>" + f.code + "</Code>"))}, nil
}

// ask takes a method, a query and perhaps a condition.
func (h *hedge) ask(request string) (status int) {
	words := strings.Fields(request)
	r := must.Get(http.NewRequest(words[0], "http://store/bucket/key"+words[1], strings.NewReader("value")))
	for _, condition := range words[2:] {
		r.Header.Set(condition, "tag")
	}
	answer := must.Get(h.RoundTrip(r)) //nolint:bodyclose // It is a string.
	return answer.StatusCode
}

func TestOnlyARequestThatIsHarmlessIfLateIsRepeated(t *testing.T) {
	const usual, slow = 20 * time.Millisecond, 5 * time.Second
	for request, want := range map[string]time.Duration{
		"GET ?": leastWait + usual, "HEAD ?": leastWait + usual, "PUT ? If-Match": leastWait + usual,
		"DELETE ?versionId=7": leastWait + usual, "DELETE ?uploadId=7": leastWait + usual,
		"PUT ?": slow, "PUT ? If-None-Match": slow, "POST ?uploadId=7": slow, "DELETE ?": slow, "DELETE ?versionId=null": slow,
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			if status := newHedge(&fated{fates: []fate{{slow, 200, ""}, {usual, 200, ""}}}).ask(request); status != 200 || time.Since(began) != want {
				t.Errorf("%s gives %d after %v, not %v", request, status, time.Since(began), want)
			}
		})
	}
}

func TestASwapIsNeverToldThatItsOwnTryBrokeItsCondition(t *testing.T) {
	const soon, never = time.Millisecond, time.Hour
	for name, c := range map[string]struct {
		fates       []fate
		want, tries int
	}{
		"refused at once":             {[]fate{{soon, 412, ""}}, 412, 1},
		"refused twice":               {[]fate{{leastWait + 2*soon, 412, ""}, {soon, 412, ""}}, 412, 2},
		"the first answer comes late": {[]fate{{leastWait + 2*soon, 200, ""}, {soon, 412, ""}}, 200, 2},
		"it comes seconds late":       {[]fate{{5 * time.Second, 200, ""}, {soon, 412, ""}}, 200, 2},
		"the first answer is lost":    {[]fate{{never, 200, ""}, {soon, 412, ""}}, 409, 2},
		"the first try fails":         {[]fate{{soon, 500, ""}, {soon, 412, ""}}, 409, 2},
		"two gateways fail":           {[]fate{{soon, 503, ""}, {soon, 502, ""}, {soon, 200, ""}}, 200, 3},
		"every try fails":             {[]fate{{soon, 503, ""}}, 503, mostTries},
		"the store wants fewer":       {[]fate{{soon, 503, "SlowDown"}}, 503, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			store := &fated{fates: c.fates}
			if status := newHedge(store).ask("PUT ? If-Match"); status != c.want || store.tries.Load() != int64(c.tries) {
				t.Errorf("%s: %d after %d tries", name, status, store.tries.Load())
			}
		})
	}
}

func TestAnImpatientSwapIsSoonToldOfItsDoubt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := must.Get(http.NewRequestWithContext(Impatient(t.Context()), http.MethodPut, "http://store/bucket/key", strings.NewReader("value")))
		r.Header.Set("If-Match", "tag")
		began, store := time.Now(), &fated{fates: []fate{{5 * time.Second, 200, ""}, {time.Millisecond, 412, ""}}}
		answer := must.Get(newHedge(store).RoundTrip(r)) //nolint:bodyclose // It is a string.
		if answer.StatusCode != http.StatusConflict || time.Since(began) != 2*leastWait {
			t.Errorf("%d after %v", answer.StatusCode, time.Since(began))
		}
	})
}

func TestAStoreThatIsDownOrSlowThroughoutGetsFewRepeats(t *testing.T) {
	const requests = 1000
	for _, f := range []fate{{time.Millisecond, 503, ""}, {2 * time.Second, 200, ""}} {
		synctest.Test(t, func(t *testing.T) {
			store := &fated{fates: []fate{f}}
			h := newHedge(store)
			for range requests {
				h.ask("GET ?")
			}
			if store.tries.Load() > requests+mostSaved {
				t.Errorf("%v: %d tries", f, store.tries.Load())
			}
		})
	}
}

func TestALongListingIsNotRepeatedAsASlowReadIs(t *testing.T) {
	for _, request := range []string{"GET ?list-type=2&prefix=keys", "GET ?versions&prefix=keys", "GET ?uploads&prefix="} {
		for takes, tries := range map[time.Duration]int64{900 * time.Millisecond: 1, 4 * time.Second: 2, 20 * time.Second: 3} {
			synctest.Test(t, func(t *testing.T) {
				store := &fated{fates: []fate{{takes, 200, ""}}}
				if status := newHedge(store).ask(request); status != 200 || store.tries.Load() != tries {
					t.Errorf("%s, which takes %v, gives %d after %d tries, not %d", request, takes, status, store.tries.Load(), tries)
				}
			})
		}
	}
}
