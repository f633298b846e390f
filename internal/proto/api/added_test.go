package api

import (
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"capline/internal/proto/ident"
)

// clusterAt counts the calls that it gets other than WhoAmI.
func clusterAt(t *testing.T, now Moment, refusal error, added ...string) (*httptest.Server, *atomic.Int32) {
	calls := new(atomic.Int32)
	return ledgerFor(t, func(call Call) (any, error) {
		if call.Method != WhoAmI.Name {
			calls.Add(1)
		}
		return Who{Now: now, News: News{AddedPlacers: added, AddedAsOf: now}}, refusal
	}), calls
}

func TestAnAddedPlacerGetsCallsOnlyForTheClusterThatNamedIt(t *testing.T) {
	named := Moment{ident.Hash{2}, 200}
	for name, c := range map[string]struct {
		leadsTo Moment
		refusal error
		used    bool
	}{
		"the same":                       {named, nil, true},
		"a later restore of another":     {Moment{ident.Hash{3}, 300}, nil, false},
		"the one that it rehearses":      {Moment{ident.Hash{1}, 100}, nil, false},
		"one that does not know a token": {Moment{ident.Hash{1}, 100}, Errorf(Unauthorized, "unknown token"), false},
	} {
		t.Run(name, func(t *testing.T) {
			added, calls := clusterAt(t, c.leadsTo, c.refusal)
			own, _ := clusterAt(t, named, nil, addrOf(added))
			caller := NewCallerWith(testToken(addrOf(own)), own.Client())
			caller.FollowPlacers(Added{}, func(Added) {})
			if _, err := WhoAmI.Call(t.Context(), caller, None{}); err != nil {
				t.Fatal(err)
			}
			caller.route.turn, caller.route.ackWait = 1, maxTimeout
			if _, err := Status.Call(t.Context(), caller, JobRef{}); err != nil || !c.used && calls.Load() > 0 {
				t.Errorf("the added placer got %d calls: %v", calls.Load(), err)
			}
			caller.route.ackWait = maxTimeout
			if err := caller.CheckPlacer(t.Context(), addrOf(added)); (err == nil) != c.used {
				t.Errorf("its check gives %v", err)
			}
		})
	}
}

func TestARefusedTokenIsReportedWhenOnlyAnAddedPlacerIsLeft(t *testing.T) {
	gone, _ := clusterAt(t, Moment{}, nil)
	added, _ := clusterAt(t, Moment{}, Errorf(Unauthorized, "unknown token"))
	gone.Close()
	caller := NewCallerWith(testToken(addrOf(gone)), added.Client())
	caller.FollowPlacers(Added{News: News{AddedPlacers: []string{addrOf(added)}, AddedAsOf: Moment{Version: 1}}}, func(Added) {})
	if _, err := Status.Call(t.Context(), caller, JobRef{}); CodeOf(err) != Unauthorized {
		t.Errorf("the call gives %v", err)
	}
}

func TestAWithdrawnPlacerIsKeptUntilAnotherBringsNews(t *testing.T) {
	r := newRoute([]string{"given:1"})
	var saved Added
	r.changed = func(added Added) { saved = added }
	r.learn(News{AddedPlacers: []string{"added:1"}})
	r.turn = 1
	r.learn(News{})
	caller := &Caller{route: newRoute(r.given)}
	caller.FollowPlacers(saved, func(Added) {})
	if all, listed := caller.Placers(), caller.ListedPlacers(); len(all) != 2 || len(listed) != 1 || caller.route.next().addr != "given:1" {
		t.Errorf("calls go through %v, and tokens name %v", all, listed)
	}
	if r.learn(News{}); saved.LastResort != "" {
		t.Errorf("after news from the token's placer it keeps %+v", saved)
	}
}

func TestALaterIncarnationGetsNoCallWhileTheTokensOwnPlacerServesTheOneThatNamedIt(t *testing.T) {
	named, later := Moment{ident.Hash{2}, 200}, Moment{ident.Hash{3}, 300}
	for name, c := range map[string]struct {
		own        Moment
		gone, used bool
	}{
		"a rehearsal that runs on": {named, false, false},
		"a restore":                {later, false, true},
		"a restore elsewhere":      {named, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			added, _ := clusterAt(t, later, nil)
			own, _ := clusterAt(t, c.own, nil)
			if c.gone {
				own.Close()
			}
			caller := NewCallerWith(testToken(addrOf(own)), added.Client())
			caller.FollowPlacers(Added{News: News{AddedPlacers: []string{addrOf(added)}, AddedAsOf: named}}, func(Added) {})
			caller.route.ackWait = maxTimeout
			if err := caller.CheckPlacer(t.Context(), addrOf(added)); (err == nil) != c.used {
				t.Errorf("the check gives %v", err)
			}
		})
	}
}

func TestAnUnprovedPlacerIsKeptButNeverLearnt(t *testing.T) {
	caller := &Caller{route: newRoute([]string{"given:1"})}
	caller.FollowPlacers(Added{News: News{AddedPlacers: []string{"known:1", "removed:1"}}}, func(Added) {})
	caller.route.learn(News{AddedPlacers: []string{"proved:1"}, Unproved: []string{"known:1", "strange:1"}})
	if all := caller.Placers(); !slices.Equal(all, []string{"given:1", "proved:1", "known:1"}) {
		t.Errorf("calls go through %v", all)
	}
}

func TestAReissuedTokenNamesTheAddedPlacers(t *testing.T) {
	added, _ := clusterAt(t, Moment{Version: 1}, nil)
	own, _ := clusterAt(t, Moment{Version: 1}, nil, addrOf(added))
	caller := NewCallerWith(testToken(addrOf(own)), own.Client())
	caller.FollowPlacers(Added{}, func(Added) {})
	caller.route.ackWait = maxTimeout
	if token, err := caller.Reissue(t.Context(), Customer, "firm"); err != nil || !slices.Equal(token.Addrs, []string{addrOf(own), addrOf(added)}) {
		t.Errorf("it names %v: %v", token.Addrs, err)
	}
}
