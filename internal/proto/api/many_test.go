package api

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"capline/internal/base/must"
	"capline/internal/proto/ident"
)

func volunteers(count int, padding string) []string {
	names := make([]string, count)
	for i := range names {
		names[i] = fmt.Sprint(padding, "-", i+1)
	}
	return names
}

// operatorAt returns a caller of a ledger that takes one call at a time, and leaves to answer only those that are not WhoAmI or Fleet.
func operatorAt(t *testing.T, answer func(Call) (any, error)) *Caller {
	var mu sync.Mutex
	ledger := ledgerFor(t, func(call Call) (any, error) {
		if call.Method == WhoAmI.Name || call.Method == Fleet.Name {
			return None{}, nil
		}
		mu.Lock()
		defer mu.Unlock()
		return answer(call)
	})
	caller := NewCallerWith(testToken(addrOf(ledger)), ledger.Client())
	caller.route.ackWait = maxTimeout
	return caller
}

func requestOf[Q any](call Call) (request Q) {
	must.Get(0, call.Decode(&request))
	return request
}

func TestAChangeToAnyNumberOfAccountsIsOneCall(t *testing.T) {
	// JSON takes six bytes for each of these signs.
	for _, names := range [][]string{volunteers(22_000, "v"), volunteers(220_000, "v"), volunteers(3000, strings.Repeat("&", 190))} {
		changes := map[numberedChange]bool{}
		caller := operatorAt(t, func(call Call) (any, error) {
			if call.Method == NumberAccounts.Name {
				var numbers []uint32
				for _, name := range requestOf[NumbersRequest](call).Names {
					numbers = append(numbers, uint32(must.Get(strconv.Atoi(name[1+strings.Index(name, "-"):]))))
				}
				return numbers, nil
			}
			numbered := requestOf[struct{ Numbered Numbered }](call).Numbered
			changes[numberedChange{call.Method, len(slices.Collect(numbered.Numbers.All)), numbered.Digest}] = true
			return None{}, nil
		})
		must.Get(caller.SetTags(t.Context(), TagsRequest{Names: names, Take: []string{"nda"}}))
		must.Get(caller.SetStanding(t.Context(), StandingRequest{Role: Owner, Names: names, Standing: Suspended}))
		if len(changes) != 2 || !changes[numberedChange{SetTags.Name, len(names), DigestOf(names)}] || !changes[numberedChange{SetStanding.Name, len(names), DigestOf(names)}] {
			t.Errorf("%d names gave the changes %v", len(names), changes)
		}
	}
}

type numberedChange struct {
	method string
	count  int
	digest ident.Hash
}

func TestALongInviteIsCheckedWholeBeforeItsFirstAccount(t *testing.T) {
	names := volunteers(2*MaxBatch+1, "v")
	caller := operatorAt(t, func(call Call) (any, error) {
		if call.Method != CheckInvite.Name {
			t.Errorf("%s was called", call.Method)
		} else if requestOf[InviteRequest](call).Invitees[0].Name == names[2*MaxBatch] {
			return nil, Errorf(Conflict, "taken")
		}
		return nil, nil
	})
	if made, err := caller.Invite(t.Context(), Owner, names...); len(made) > 0 || CodeOf(err) != Conflict {
		t.Errorf("%d were made: %v", len(made), err)
	}
	if made, err := caller.Invite(t.Context(), Owner, append(names, "V-1")...); len(made) > 0 || CodeOf(err) != Invalid {
		t.Errorf("with a name twice, %d were made: %v", len(made), err)
	}
}

// endings are the ways for a call to fail after it has taken effect.
var endings = map[string]func(interrupt func()) error{
	"an interrupt": func(interrupt func()) error {
		interrupt()
		return Errorf(Unavailable, "no answer")
	},
	"a token that has ended": func(func()) error { return Errorf(Barred, "revoked") },
}

func TestARepeatedInviteFinishesTheListAndReplacesNoToken(t *testing.T) {
	for name, ending := range endings {
		ctx, interrupt := context.WithCancel(t.Context())
		order := InviteOrder{Role: Owner, Names: volunteers(2*MaxBatch+1, "v"), Earlier: map[string]ident.Hash{}}
		accounts, failing := map[string]ident.Hash{}, true
		caller := operatorAt(t, func(call Call) (any, error) {
			var unmade []string
			invitees := requestOf[InviteRequest](call).Invitees
			for _, one := range invitees {
				if hash, taken := accounts[one.Name]; taken && hash != one.Hash {
					return nil, Errorf(Conflict, "taken")
				} else if !taken && call.Method == Invite.Name {
					accounts[one.Name] = one.Hash
				} else if !taken {
					unmade = append(unmade, one.Name)
				}
			}
			if call.Method == CheckInvite.Name {
				return unmade, nil
			} else if failing && len(accounts) > MaxBatch {
				failing = false
				return nil, ending(interrupt)
			}
			return InviteReply{make([]uint32, len(invitees))}, nil
		})
		first, err := caller.InviteAll(ctx, order)
		if err == nil || len(first) != 2*MaxBatch || first[MaxBatch-1].Unconfirmed || !first[MaxBatch].Unconfirmed {
			t.Fatalf("after %s, %d are returned: %v", name, len(first), err)
		}
		for _, one := range first {
			order.Earlier[one.Name] = one.Token.Secret.Hash()
		}
		all := append(first, must.Get(caller.InviteAll(t.Context(), order))...)
		if len(all) != len(order.Names) || slices.ContainsFunc(all, func(one Invitation) bool { return accounts[one.Name] != one.Token.Secret.Hash() }) {
			t.Errorf("after %s, the %d tokens are not those of the %d accounts", name, len(all), len(accounts))
		}
		interrupt()
	}
}

func TestABulkReissueReturnsEveryTokenThatMayBeInForce(t *testing.T) {
	for name, ending := range endings {
		ctx, interrupt := context.WithCancel(t.Context())
		var replaced sync.Map
		calls := 0
		caller := operatorAt(t, func(call Call) (any, error) {
			request := requestOf[ReissueRequest](call)
			if request.Name == "v-1" {
				return nil, Errorf(NotFound, "nobody")
			}
			replaced.Store(request.Name, request.Hash)
			if calls++; calls > 40 {
				return nil, ending(interrupt)
			}
			return None{}, nil
		})
		made, _, failed := caller.ReissueOwners(ctx, volunteers(1000, "v"))
		if failed == nil || len(made) > 40+reissuesAtOnce {
			t.Errorf("after %s it went on to %d: %v", name, len(made), failed)
		}
		for owner, hash := range replaced.Range {
			if !slices.ContainsFunc(made, func(one Invitation) bool { return one.Name == owner && one.Token.Secret.Hash() == hash }) {
				t.Errorf("after %s the token of %s is lost", name, owner)
			}
		}
		for _, one := range made {
			if _, is := replaced.Load(one.Name); !is && !one.Unconfirmed {
				t.Errorf("after %s, %s is said to have a new token", name, one.Name)
			}
		}
		interrupt()
	}
}

func TestAReissueGoesOnAfterAnEarlierTryThatCommitsLate(t *testing.T) {
	late := true
	caller := operatorAt(t, func(Call) (any, error) {
		if late {
			late = false
			return nil, Errorf(Conflict, "reissued after this call was made")
		}
		return None{}, nil
	})
	if _, err := caller.Reissue(t.Context(), Customer, "firm"); err != nil {
		t.Error(err)
	}
}
