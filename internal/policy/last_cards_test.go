package policy_test

import (
	"testing"
	"time"

	"capline/internal/proto/wire"
)

// Each owner asks as soon as it has its answer. So in one of the two cases the second always asks while the first has a turn on its way.
func TestAnOwnerWhoMayNotTakeTheLastCardDoesNotKeepItFromOneWhoMay(t *testing.T) {
	t.Parallel()
	for steps := range time.Duration(2) {
		f := newFleet(t, 1)
		ms, alone := f.enroll(2, 1), terms(1, 1)
		alone.Combine = false
		ms[0].insistent, ms[1].insistent, ms[1].awayUntil = true, true, 2*time.Second+steps*f.step
		f.finish(f.submit(alone), 3*time.Second)
	}
}

func TestABidThatFindsTheLastCardPromisedMaySoonComeAgain(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	for _, m := range f.enroll(8, 1) {
		m.insistent = true
	}
	j, empty := f.submit(terms(1, 1)), 0
	f.eachStep = func() {
		for _, a := range f.asks {
			if a.Dry == wire.Empty && j.FreshLeft() > 0 && j.Limit() > 0 {
				if empty++; a.Rest > time.Second {
					t.Fatalf("cards may yet come back, and the bid is to rest for %v", a.Rest)
				}
			}
		}
	}
	if f.finish(j, time.Minute); empty == 0 {
		t.Error("no bid found every card promised")
	}
}
