package api

import (
	"net/http/httptest"
	"slices"
	"testing"
)

func clusterAt(t *testing.T, refusal error, added ...string) *httptest.Server {
	return ledgerFor(t, func(Call) (any, error) { return Who{News: News{AddedPlacers: added}}, refusal })
}

func TestARefusedTokenIsReportedWhenOnlyAnAddedPlacerIsLeft(t *testing.T) {
	gone := clusterAt(t, nil)
	added := clusterAt(t, Errorf(Unauthorized, "unknown token"))
	gone.Close()
	caller := NewCallerWith(testToken(addrOf(gone)), added.Client())
	caller.FollowPlacers(Added{News: News{AddedPlacers: []string{addrOf(added)}}}, func(Added) {})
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

func TestAReissuedTokenNamesTheAddedPlacers(t *testing.T) {
	added := clusterAt(t, nil)
	own := clusterAt(t, nil, addrOf(added))
	caller := NewCallerWith(testToken(addrOf(own)), own.Client())
	caller.FollowPlacers(Added{}, func(Added) {})
	caller.route.ackWait = maxTimeout
	if token, err := caller.Reissue(t.Context(), Customer, "firm"); err != nil || !slices.Equal(token.Addrs, []string{addrOf(own), addrOf(added)}) {
		t.Errorf("it names %v: %v", token.Addrs, err)
	}
}
