package policy_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"capline/internal/policy"
	"capline/internal/proto/exchange"
	"capline/internal/proto/feed"
)

// Machines never report on the first job's tasks, as when its key or its packs are lost.
func TestANewLeaderDealsOtherJobsToMachinesThatHoldAllTheyMayOfAStuckOne(t *testing.T) {
	t.Parallel()
	for _, cores := range []int{1, 2, 16} {
		t.Run(fmt.Sprint(cores, " cores"), func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, 1)
			f.takes(20*time.Millisecond, 20*time.Millisecond)
			machines, asked := f.enroll(3, 1), terms(20000, 20000)
			f.vary(machines, [2]int{cores, cores}, [2]float64{1, 1})
			asked.Combine = false
			stuck := f.submit(asked).Order().ID
			f.runFor(2 * time.Second)
			for _, m := range machines {
				m.behave = func(r *exchange.Report) bool { return r.Job != stuck }
			}
			f.runFor(5 * time.Second)
			for _, m := range machines {
				if most := min(exchange.MaxHeld-1, exchange.FirstHeld*cores); len(m.hoarded) < most {
					t.Fatalf("a machine holds %d tasks of %d", len(m.hoarded), most)
				}
			}
			f.failOver()
			f.p = policy.New(f.k.View(), rand.New(rand.NewPCG(1, 2))) // It is not told that it has the key.
			f.tell(feed.Update{}, 0)
			asked.Groups, asked.Documents, asked.Cap = 20, 20, 20
			f.finish(f.submit(asked), time.Hour)
		})
	}
}

func TestElectionsGainAHoarderNothing(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.enroll(20, 1)
	hoarder := f.enroll(1, 1)[0]
	hoarder.cores, hoarder.insistent = 64, true
	f.misbehave([]*machine{hoarder}, 1, hoard)
	f.submit(terms(20000, 20000))
	for range 3 {
		f.runFor(5 * time.Second)
		f.failOver()
	}
	if f.runFor(5 * time.Second); len(hoarder.hoarded) != exchange.FirstHeld {
		t.Errorf("it holds %d tasks", len(hoarder.hoarded))
	}
}
