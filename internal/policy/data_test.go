package policy_test

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"capline/internal/kernel"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/spec"
	"capline/internal/proto/wire"
)

var weights = spec.Data{SHA256: spec.Hash{1}, Bytes: 100e6, Index: spec.Hash{2}}

func withData(t job.Terms) job.Terms {
	t.Function = spec.Spec{Module: spec.Hash{3}, Data: weights}
	return t
}

func fetched(machines ...*machine) {
	for _, m := range machines {
		m.data = []spec.DataID{weights.ID()}
	}
}

// The others get it one by one over ten minutes, in which the leader changes.
func TestTwoOwnersWhoHaveTheDataFirstShareNoMoreGroupsForIt(t *testing.T) {
	t.Parallel()
	const groups, limit = 8000, 400
	var shared, jobs float64
	for seed := range uint64(3) {
		f := newFleet(t, seed)
		f.takes(time.Second, 4*time.Second)
		others, pair := f.enroll(200, 1), haste(f.enroll(2, 8))
		f.vary(pair, [2]int{32, 32}, [2]float64{1, 1})
		fetched(pair...)
		have, readers := 0, map[ident.Task]int{}
		f.granted = func(m *machine, g *kernel.Grant) {
			if m.data == nil || have < 89 {
				t.Fatalf("a grant with %d of the others ready, to a machine that has %v", have, m.data)
			}
			if task := g.Held().Task; m.hasty && !task.IsCombine() {
				if readers[task]++; readers[task] == 2 {
					shared++
				}
			}
		}
		j := f.submit(withData(terms(groups, 2*limit)))
		for ; have < len(others) && !j.Ended(); f.runFor(3 * time.Second) {
			if have == 50 {
				if s := f.status(j); s.State != job.Running || !strings.Contains(s.Reason, " owners have it, and dealing starts at 91") {
					t.Errorf("it is %s: %s", s.State, s.Reason)
				}
				f.failOver()
			}
			fetched(others[have])
			have++
		}
		f.finish(j, time.Hour)
		jobs++
	}
	fair := jobs * limit * limit / groups / 2
	if t.Logf("they shared %.0f groups, where a whole deck gives %.0f", shared, fair); shared > 2*fair+2*math.Sqrt(2*fair) {
		t.Fail()
	}
}

// Under a wide cap the allowance is no bound, and left alone the two would draw their whole limits.
func TestTwoOwnersWhoHaveTheDataFirstDrawAtMostTwiceTheirShare(t *testing.T) {
	t.Parallel()
	const groups, owners = 1000, 40
	f := newFleet(t, 1)
	f.takes(time.Second, 4*time.Second)
	machines, drawn := f.enroll(owners, 1), 0
	f.granted = func(m *machine, g *kernel.Grant) {
		if m.enrollment <= 2 && !g.Held().Task.IsCombine() {
			drawn++
		}
	}
	fetched(machines[:2]...)
	j := f.submit(withData(terms(groups, groups/2)))
	f.runFor(10 * time.Minute)
	for _, m := range machines[2:] {
		fetched(m)
		f.runFor(10 * time.Second)
	}
	f.finish(j, time.Hour)
	fair := 2 * 2 * groups / owners
	if t.Logf("they drew %d cards, where their share is %d", drawn, fair); drawn > 2*fair {
		t.Fail()
	}
}

func TestOwnersWhoDeclineDataAreNotWaitedForAndThoseWhoNeverFetchItOnlyForAWhile(t *testing.T) {
	t.Parallel()
	for name, within := range map[string]time.Duration{"decline": time.Minute, "never fetch": 62 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, 1)
			f.step = 100 * time.Millisecond
			fetched(f.enroll(11, 1)...)
			for _, m := range f.enroll(20, 1) {
				if name == "decline" {
					m.declined = []spec.DataID{weights.ID()}
				}
			}
			j := f.submit(withData(terms(100, 100)))
			if f.finish(j, within); name != "decline" && f.now < time.Hour {
				t.Errorf("it ended after %v", f.now)
			}
		})
	}
}

func TestAJobWhoseDataMostDeclineIsNotLeftToAFewAndRunsOnceOthersHaveRoom(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	fetched(f.enroll(2, 1)...)
	others := f.enroll(60, 1)
	for _, m := range others {
		m.declined = []spec.DataID{weights.ID()}
	}
	j := f.submit(withData(terms(400, 100)))
	if f.runFor(5 * time.Minute); j.Counts().Grants > 0 || len(f.p.Offer().Needs) != 1 {
		t.Fatalf("%d grants, and the needs %v", j.Counts().Grants, f.p.Offer().Needs)
	}
	f.held(j, job.HoldOwners, time.Second)
	for _, m := range others {
		m.declined = nil
		fetched(m)
	}
	f.runFor(3 * time.Second)
	if f.finish(j, 57*time.Second); f.largestExposure(j) > 50 {
		t.Errorf("an owner read %d groups", f.largestExposure(j))
	}
	f.held(f.submit(withData(terms(4000, 100))), job.HoldOwners, time.Minute)
	if needs := f.p.Offer().Needs; len(needs) > 0 {
		t.Errorf("a job that is held needs %v", needs)
	}
}

func TestAJobWhoseDataNobodyCanHoldIsHeldUntilEnoughOthersCome(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	for _, m := range f.enroll(5, 1) {
		m.declined = []spec.DataID{weights.ID()}
	}
	j := f.submit(withData(terms(100, 100)))
	s := f.held(j, job.HoldOwners, 5*time.Second)
	fetched(f.enroll(s.OwnersMissing, 1)...)
	f.ends(j, time.Minute)
}

func TestARerunDoesNotWaitForTheDataOfOwnersWhoAreFull(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	all := f.enroll(21, 1)
	fetched(all...)
	f.vary(all[:12], [2]int{16, 16}, [2]float64{10, 10})
	asked := withData(terms(200, 60))
	asked.Combine, asked.MergeMargin = false, 2
	first := f.submit(asked)
	f.finish(first, time.Minute)
	f.finish(f.rerun(first, func(group uint32) bool { return group >= 5 }), time.Minute)
}

// Only a job that still has its margin waits the hour for them.
func TestAJobDoesNotStandStillForEverBehindOwnersWhoFetchItsData(t *testing.T) {
	t.Parallel()
	for owners, wait := range map[int]time.Duration{4: 0, 6: 55 * time.Minute} {
		f := newFleet(t, 1)
		f.step = 100 * time.Millisecond
		ready := f.enroll(owners, 1)[:owners/2+1]
		fetched(ready...)
		f.vary(ready[:2], [2]int{8, 8}, [2]float64{4, 4})
		asked := withData(terms(300, 300))
		asked.Combine = false
		j := f.submit(asked)
		if f.runFor(wait); j.Limit() > 150 {
			t.Errorf("the limit is %d within the hour", j.Limit())
		}
		f.ends(j, 3*time.Minute+wait/5)
	}
}

func TestTheDataOfAJobThatCanRunComesBeforeThatOfOneThatWaitsForItsCustomer(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	all := f.enroll(6, 1)
	fetched(all...)
	f.misbehave(all, 1, onGroups(func(group uint32) bool { return group == 0 }, failWith(exchange.TimeLimit)))
	parked := f.submit(withData(terms(20, 20)))
	f.held(parked, job.HoldParked, 10*time.Minute)
	asked := withData(terms(20, 20))
	asked.Function.Data.SHA256[0]++
	asked.Function.Data.Index[0]++
	for _, m := range all {
		m.declined = []spec.DataID{asked.Function.Data.ID()}
	}
	second := f.submit(asked)
	f.runFor(10 * time.Second)
	if needs := f.p.Offer().Needs; len(needs) != 2 || needs[0].Job != second.Order().ID || needs[0].Rank != wire.Awaited || needs[1].Rank != wire.Idle {
		t.Errorf("the needs are %+v", needs)
	}
}

func TestCustomersTakeTurnsInTheListOfData(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.enroll(6, 1)
	var last *kernel.Job
	for i := range 81 {
		asked := withData(terms(20, 20))
		asked.Function.Data.SHA256[1], asked.Function.Data.Index[1], f.customer = byte(i), byte(i), uint32(1+i/80)
		last = f.submit(asked)
	}
	f.runFor(time.Second)
	needs := f.p.Offer().Needs
	if len(needs) > exchange.MaxData || !slices.ContainsFunc(needs, func(need wire.Need) bool { return need.Job == last.Order().ID }) {
		t.Errorf("the second customer's job is not among the %d needs", len(needs))
	}
}

func TestAJobThatThoseWithItsDataCanFinishStartsAtOnceAndHasOthersFetchOnlyForLongWork(t *testing.T) {
	t.Parallel()
	for groups, isLong := range map[uint32]bool{100: false, 6000: true} {
		f := newFleet(t, 1)
		f.step = 100 * time.Millisecond
		f.takes(time.Second, 4*time.Second)
		fetched(f.enroll(100, 1)...)
		f.enroll(200, 1)
		j, minutes := f.submit(withData(terms(groups, groups/10))), uint16(0)
		for f.runFor(time.Second); !j.Ended() && f.now < time.Minute+time.Duration(groups)*time.Second/5; f.runFor(time.Second) {
			for _, need := range f.p.Offer().Needs {
				if minutes = max(minutes, need.Minutes); !need.Optional {
					t.Fatalf("after %v a job of %d groups has every machine fetch", f.now, groups)
				}
			}
		}
		if !j.Ended() || minutes > 0 != isLong || minutes > 16 || j.Limit() != groups/20 {
			t.Errorf("%d groups: ended %v, under a limit of %d, and worth %d minutes", groups, j.Ended(), j.Limit(), minutes)
		}
	}
}

func TestAJobHasOthersFetchItsDataIfThoseWhoHaveItAreTooFewOrDoNoWork(t *testing.T) {
	t.Parallel()
	for _, holders := range []int{90, 100} {
		f := newFleet(t, 1)
		f.step = 100 * time.Millisecond
		f.takes(time.Second, 4*time.Second)
		warm, cold := f.enroll(holders, 1), f.enroll(200, 1)
		fetched(warm...)
		f.misbehave(warm[:40], 1, onGroups(func(uint32) bool { return true }, failWith(exchange.TimeLimit)))
		j := f.submit(withData(terms(100, 10)))
		for f.runFor(time.Second); f.p.Offer().Needs[0].Optional; f.runFor(time.Second) {
			if f.now > time.Minute {
				t.Fatalf("with %d owners who have the data, no others are asked to fetch it", holders)
			}
		}
		if j.Counts().Grants > 0 != (holders == 100) || j.Limit() != 5 {
			t.Errorf("%d owners got %d grants, under a limit of %d", holders, j.Counts().Grants, j.Limit())
		}
		fetched(cold...)
		for _, m := range warm {
			m.behave = nil
		}
		if f.finish(j, 5*time.Minute); j.Limit() != 5 {
			t.Errorf("it ended under a limit of %d", j.Limit())
		}
	}
}
