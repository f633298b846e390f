package sent

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/proto/api"
)

// sendLists sends so many lists of 40 parts through one flow, and returns when each had landed.
func sendLists(t *testing.T, lists int, carry func(context.Context) error) (wholeAfter []time.Duration, _ error) {
	pace, began := newFlow(), time.Now()
	wholeAfter, failures := make([]time.Duration, lists), make([]error, lists)
	var sending sync.WaitGroup
	for i := range lists {
		sending.Go(func() {
			failures[i] = pace.send(t.Context(), slices.Values(make([][]byte, 40)), func(ctx context.Context, _ int, _ []byte) error { return carry(ctx) })
			wholeAfter[i] = time.Since(began)
		})
	}
	sending.Wait()
	if pace.aloft != 0 || len(pace.turn) != 0 {
		t.Errorf("%d parts and %d turns were not given back", pace.aloft, len(pace.turn))
	}
	slices.Sort(wholeAfter)
	return wholeAfter, errors.Join(failures...)
}

func TestListsOverlapTheServersDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		wholeAfter, err := sendLists(t, 3, func(context.Context) error { time.Sleep(time.Second); return nil })
		// Four parts at a time took 11 s a list.
		if err != nil || wholeAfter[0] > 4*time.Second || wholeAfter[2] > 6*time.Second {
			t.Errorf("the lists were whole after %v: %v", wholeAfter, err)
		}
	})
}

func TestOneSlowPartDoesNotSlowItsWholeList(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var outage sync.Once
		wholeAfter, err := sendLists(t, 1, func(context.Context) error {
			wait := time.Second
			outage.Do(func() { wait = 15 * time.Second })
			time.Sleep(wait)
			return nil
		})
		if err != nil || wholeAfter[0] > 21*time.Second {
			t.Errorf("the list was whole after %v: %v", wholeAfter, err)
		}
	})
}

func TestPartsDoNotQueueLongOnASlowLink(t *testing.T) {
	for _, each := range []time.Duration{300 * time.Millisecond, 1900 * time.Millisecond, 10 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			link := make(chan struct{}, 1)
			wholeAfter, err := sendLists(t, 2, func(context.Context) error {
				began := time.Now()
				link <- struct{}{}
				if waited := time.Since(began); waited > 3*slowPart {
					t.Errorf("at %v a part, one waited %v", each, waited)
				}
				time.Sleep(each)
				<-link
				return nil
			})
			if err != nil || wholeAfter[0] > 60*each {
				t.Errorf("at %v a part, the lists were whole after %v: %v", each, wholeAfter, err)
			}
		})
	}
}

func TestAListThatFailsLeavesTheFlowToTheNext(t *testing.T) {
	refusal := errors.New("refused")
	synctest.Test(t, func(t *testing.T) {
		if _, err := sendLists(t, 2, func(context.Context) error { return refusal }); !errors.Is(err, refusal) {
			t.Errorf("got %v", err)
		}
	})
}

func TestWaysFollowTheCallersPlacers(t *testing.T) {
	pace, base := newFlow(), api.NewCallerWith(api.Token{Addrs: []string{"a:1"}}, new(http.Client))
	if way := pace.way(base, 1); way != pace.way(base, 1+placersAtOnce) || way == pace.way(base, 2) {
		t.Error("the parts do not go by the same few callers in turn")
	}
	base.FollowPlacers(api.Added{News: api.News{AddedPlacers: []string{"b:1"}}}, nil)
	if got := pace.way(base, 1).Placers(); !slices.Equal(got, []string{"a:1", "b:1"}) {
		t.Errorf("after one was added, the placers are %v", got)
	}
}
