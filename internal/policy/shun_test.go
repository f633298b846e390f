package policy_test

import (
	"testing"
	"time"

	"capline/internal/policy"
	"capline/internal/proto/ident"
)

func TestABidThatLeavesAJobOutGetsNoneOfItAndBindsNoOtherBid(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	machines := f.enroll(40, 1)
	f.offers = func(*machine) bool { return false }
	j := f.submit(terms(400, 400))
	f.runFor(time.Second)
	f.offers = nil
	offered := func(shunned ...ident.Job) (tasks int) {
		var asks []*policy.Ask
		for _, m := range machines {
			a := f.bid(m)
			a.Request.Shunned, asks = shunned, append(asks, a)
		}
		f.plan(asks...)
		for _, a := range asks {
			tasks += int(a.Offered)
		}
		return tasks
	}
	if tasks := offered(j.Order().ID); tasks > 0 {
		t.Errorf("bids that left the job out were offered %d of its tasks", tasks)
	}
	if offered(ident.Job{1}) == 0 {
		t.Error("bids that left another job out were offered nothing")
	}
}

func TestAShardNamesAnotherJobsCopyOfDataThatTheStoreRefuses(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	machines := f.enroll(40, 1)
	f.submit(withData(terms(400, 400)))
	f.submit(withData(terms(400, 400)))
	f.runFor(time.Second)
	damaged := f.p.Offer().Needs[0].Job
	a := f.bid(machines[0])
	a.Unserved = []ident.Job{damaged}
	f.plan(a)
	if needs := f.p.Offer().Needs; len(needs) != 1 || needs[0].Job == damaged {
		t.Errorf("with the copy of %v refused it names %v", damaged, needs)
	}
}

func (f *fleet) plan(asks ...*policy.Ask) {
	f.p.Plan(policy.Conditions{Wall: time.Unix(1_800_000_000, 0).Add(f.now), Serving: true, Elapsed: f.step}, asks)
}
