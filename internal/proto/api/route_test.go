package api

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAFrozenPlacerFailsNoCallHoweverImpatient(t *testing.T) {
	for name, acknowledges := range map[string]bool{"before the call": false, "during the call": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			frozen := serve(t, func(w http.ResponseWriter, r *http.Request) {
				if _, _ = io.ReadAll(r.Body); acknowledges {
					w.WriteHeader(http.StatusProcessing)
				}
				<-r.Context().Done()
			})
			honest := ledgerFor(t, func(Call) (any, error) { return Who{Name: "acme"}, nil })
			caller := NewCallerWith(testToken(addrOf(frozen), addrOf(honest)), honest.Client())
			caller.route.turn, caller.Patience = 0, time.Second
			if who, err := WhoAmI.Call(t.Context(), caller, None{}); err != nil || who.Name != "acme" {
				t.Errorf("WhoAmI = %v, %v", who, err)
			}
		})
	}
}

// A lastWord is a placer that ends its empty answer as the caller hangs up.
type lastWord struct{}

func (lastWord) RoundTrip(r *http.Request) (*http.Response, error) {
	<-r.Context().Done()
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

func TestAnAnswerToHangingUpStillCountsAsNoHeadway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		caller := NewCallerWith(testToken("127.0.0.1:1"), &http.Client{Transport: lastWord{}})
		if _, err := caller.post(t.Context(), caller.route.next(), new(transfer), nil, true, firstTimeout); !errors.Is(err, errNoHeadway) {
			t.Errorf("it gave %v", err)
		}
	})
}

func TestACallThatIsAcknowledgedIsNotSentAgainForBeingSlow(t *testing.T) {
	t.Parallel()
	var calls atomic.Int32
	ledger := ledgerFor(t, func(Call) (any, error) { return Who{}, nil })
	slow := serve(t, func(w http.ResponseWriter, r *http.Request) {
		calls.Add(1)
		w.WriteHeader(http.StatusProcessing)
		time.Sleep(2 * leastAckWait)
		ledger.Config.Handler.ServeHTTP(w, r)
	})
	if _, err := WhoAmI.Call(t.Context(), NewCallerWith(testToken(addrOf(slow)), slow.Client()), None{}); err != nil || calls.Load() != 1 {
		t.Errorf("got %v after %d calls", err, calls.Load())
	}
}

func TestAReplyThatMakesHeadwayOutlastsItsTimeout(t *testing.T) {
	t.Parallel()
	const timeout, pieces = 2 * time.Second, 30
	for piece, want := range map[int]error{headwayBytes: nil, 1: errNoHeadway} {
		slow := serve(t, func(w http.ResponseWriter, r *http.Request) {
			for n := 0; n < pieces && r.Context().Err() == nil; n++ {
				_, _ = w.Write(make([]byte, piece))
				_ = http.NewResponseController(w).Flush()
				time.Sleep(timeout / 20)
			}
		})
		caller := NewCallerWith(testToken(addrOf(slow)), slow.Client())
		if _, err := caller.post(t.Context(), caller.route.next(), new(transfer), nil, true, timeout); !errors.Is(err, want) {
			t.Errorf("in pieces of %d bytes it gave %v", piece, err)
		}
	}
}

func TestALongCallHasTimeToBeSent(t *testing.T) {
	t.Parallel()
	const timeout = 100 * time.Millisecond
	slow := serve(t, func(_ http.ResponseWriter, r *http.Request) {
		time.Sleep(3 * timeout)
		_, _ = io.Copy(io.Discard, r.Body)
	})
	caller := NewCallerWith(testToken(addrOf(slow)), slow.Client())
	if _, err := caller.post(t.Context(), caller.route.next(), new(transfer), make([]byte, 1<<20), true, timeout); err != nil {
		t.Error(err)
	}
}

func TestACallGoesOnWhileItsPlacerSaysThatItArrivesButNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bytes = 1 << 20
		ctx, watch := watchHeadway(t.Context(), new(transfer), timeToSend(make([]byte, bytes)), firstTimeout)
		defer watch.stop()
		seconds := 0
		for ; ctx.Err() == nil && seconds < 1000; seconds++ {
			_ = httptrace.ContextClientTrace(ctx).Got1xxResponse(http.StatusProcessing, nil)
			time.Sleep(time.Second)
		}
		if seconds < bytes/slowestUplink || seconds > bytes/slowestUplink+10 {
			t.Errorf("it was given up after %d s", seconds)
		}
	})
}

func TestARouteMeetsEveryPlacerAndLeavesAZoneAtOnce(t *testing.T) {
	for placers := 1; placers <= 200; placers++ {
		var addrs []string
		for i := range placers {
			addrs = append(addrs, fmt.Sprint("zone", 3*i/placers, ":", i))
		}
		r, met, stays := newRoute(addrs), map[string]bool{}, 0
		for range placers {
			via := r.next()
			r.giveUp(via, false)
			if met[via.addr] = true; r.next().addr[:5] != via.addr[:5] {
				stays = 0
			} else if stays++; stays > 1 || placers > 10 {
				t.Fatalf("of %d placers, %s is followed by %s", placers, via.addr, r.next().addr)
			}
		}
		if len(met) != placers {
			t.Errorf("it meets %d of %d placers", len(met), placers)
		}
	}
}
