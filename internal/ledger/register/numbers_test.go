package register

import (
	"math/rand/v2"
	"sync"
	"testing"
)

func TestIncarnationsThatRunSideBySideNeverShareANumber(t *testing.T) {
	store := newStore(t)
	var holders sync.Map
	var wg sync.WaitGroup
	for incarnation := range byte(4) {
		wg.Go(func() {
			r, dice := registerOf(store, 1, incarnation), rand.New(rand.NewPCG(1, uint64(incarnation)))
			for used := uint32(0); used < 3000; {
				more := 1 + dice.Uint32N(150)
				numbers, err := r.Reserve(t.Context(), used, more)
				if used = max(used, numbers.After); err != nil || used+more > numbers.UpTo {
					t.Errorf("%d more after %d got %v: %v", more, used, numbers, err)
					return
				}
				for range more {
					used++
					if holder, taken := holders.LoadOrStore(used, incarnation); taken {
						t.Errorf("number %d went to incarnations %d and %d", used, holder, incarnation)
					}
				}
			}
		})
	}
	wg.Wait()
}

func TestAnotherClustersReservationIsRefused(t *testing.T) {
	store := newStore(t)
	_, err := registerOf(store, 2, 1).Reserve(t.Context(), 0, 1)
	check(t, err)
	own, foreign := cellOf[reservation](registerOf(store, 2, 9), "owners", "owners' numbers"), cellOf[reservation](registerOf(store, 1, 1), "owners", "owners' numbers")
	foreign.key = own.key
	_, _, err = own.load(t.Context())
	if _, _, refusal := foreign.load(t.Context()); err != nil || refusal == nil {
		t.Error("the cluster's secret does not decide")
	}
}
