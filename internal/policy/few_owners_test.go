package policy_test

import (
	"flag"
	"strings"
	"testing"
	"time"

	"capline/internal/kernel/roster"
	"capline/internal/policy"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

var fewSeeds = flag.Uint64("few-seeds", 100, "how many seeds TestFourOwnersWhoFailAndStepAwayFinish runs")

func fourOwners(t *testing.T, seed uint64) (*fleet, []*machine) {
	f := newFleet(t, seed)
	f.takes(5*time.Millisecond, 5*time.Millisecond)
	return f, f.enroll(4, 1)
}

// Two owners have run the groups. One combiner fails one attempt in fifty, and the other comes 45 s after it.
// Meanwhile its faults count and its good results, which nobody confirms, do not. So it rests.
func TestFourOwnersFinishThoughOneFailsWhileItsFellowCombinerLags(t *testing.T) {
	t.Parallel()
	f, ms := fourOwners(t, 1)
	attempts := 0
	ms[0].behave = func(r *exchange.Report) bool {
		attempts++
		return attempts%50 != 0 || fail(ms[0], r)
	}
	ms[0].awayUntil, ms[1].awayUntil = time.Hour, time.Hour
	j := f.submit(terms(1000, 1000))
	f.runUntil(time.Minute, func() bool { return j.Counts().Accepted == 1000 })
	ms[0].awayUntil, ms[1].awayUntil = 0, f.now+45*time.Second
	f.finish(j, 10*time.Minute)
}

// failsOnceAndLeaves has the first machine to finish a task fail it, say so, and go away for a while.
func failsOnceAndLeaves(f *fleet, task ident.Task, away time.Duration) (who func() *machine) {
	var failed *machine
	for _, m := range f.machines {
		m.behave = func(r *exchange.Report) bool {
			if r.Task != task || failed != nil {
				return true
			}
			failed, m.prompt, m.awayUntil = m, true, f.now+away
			return fail(m, r)
		}
	}
	return func() *machine { return failed }
}

func TestFourOwnersFinishThoughOneFailsATaskAndIsAwayFor20s(t *testing.T) {
	t.Parallel()
	for _, task := range []ident.Task{ident.GroupTask(7), ident.CombineTask(7)} {
		f, _ := fourOwners(t, 1)
		failsOnceAndLeaves(f, task, 20*time.Second)
		f.finish(f.submit(terms(1000, 1000)), 10*time.Minute)
	}
}

func TestFourOwnersFinishThoughOneGroupFailsFiveTimes(t *testing.T) {
	t.Parallel()
	f, ms := fourOwners(t, 1)
	failures := 0
	f.misbehave(ms, 1, onGroups(func(group uint32) bool { return group == 7 && failures < 5 }, func(m *machine, r *exchange.Report) bool {
		failures++
		return fail(m, r)
	}))
	f.finish(f.submit(terms(1000, 1000)), 10*time.Minute)
}

func TestAnOwnerWhoIsNeededIsWaitedForUntilItOrAnotherComes(t *testing.T) {
	t.Parallel()
	for _, returns := range []bool{true, false} {
		f, _ := fourOwners(t, 1)
		who := failsOnceAndLeaves(f, ident.GroupTask(7), 100*time.Hour)
		f.step = 100 * time.Millisecond
		j := f.submit(terms(1000, 1000))
		f.runFor(policy.LostAfter)
		f.setPresence([]*machine{who()}, roster.Seen)
		f.runFor(10 * time.Minute)
		if s := f.held(j, job.HoldOwners, time.Second); f.readersOf(j, 7) > 2 || s.Parked > 0 || !strings.Contains(s.Reason, "are away") {
			t.Fatalf("after %d readers, with %d tasks parked: %s", f.readersOf(j, 7), s.Parked, s.Reason)
		}
		if returns {
			who().awayUntil = 0
			f.setPresence([]*machine{who()}, roster.Reachable)
		} else {
			f.enroll(1, 1)
		}
		if !f.runUntil(5*time.Minute, j.Ended) {
			t.Errorf("returns %v: %+v", returns, f.status(j))
		}
	}
}

// Machines fail up to one attempt in ten, and step away after a failure or at any time, with their work or without it,
// for up to five minutes. Leaders change too. The job may be held only for an owner who is unreachable.
func TestFourOwnersWhoFailAndStepAwayFinish(t *testing.T) {
	t.Parallel()
	for seed := range *fewSeeds {
		f := newFleet(t, seed)
		f.step = 50 * time.Millisecond
		f.takes(5*time.Millisecond, time.Duration(between(5e6, 2e9, f.random.Float64())))
		all := f.enroll(4, 1+f.random.IntN(2))
		f.vary(all, [2]int{1, 4}, [2]float64{0.5, 2})
		leftAt, absences := map[*machine]time.Duration{}, 12
		stepAway := func(m *machine) {
			if absences--; absences < 0 || m.awayUntil > f.now {
				return
			}
			away := time.Duration(between(1e9, 300e9, f.random.Float64()))
			if leftAt[m], m.awayUntil = f.now, f.now+away; f.random.IntN(2) == 0 {
				m.leaving = away
			}
		}
		f.misbehave(all, between(0.005, 0.1, f.random.Float64()), func(m *machine, r *exchange.Report) bool {
			if f.random.IntN(3) == 0 {
				m.prompt = true
				stepAway(m)
			}
			return failWith([]exchange.Failure{exchange.Crashed, exchange.Disowned, exchange.TimeLimit}[f.random.IntN(3)])(m, r)
		})
		groups := 1 + f.random.Uint32N(200)
		j, allThereSince := f.submit(terms(groups, groups)), f.now
		for !j.Ended() {
			f.runUntil(time.Second-f.now%time.Second, j.Ended)
			switch f.random.IntN(40) {
			case 0, 1:
				stepAway(all[f.random.IntN(len(all))])
			case 2:
				f.failOver()
			}
			for _, machines := range f.owners[1:] {
				presence := roster.Seen
				for _, m := range machines {
					if m.leaving > 0 {
						f.drop(m, m.leaving)
						m.leaving = 0
					}
					if m.awayUntil <= f.now || f.now-leftAt[m] <= policy.LostAfter {
						presence = roster.Reachable
					}
				}
				if presence != f.presence[machines[0].enrollment] {
					f.setPresence(machines, presence)
				}
				if presence != roster.Reachable {
					allThereSince = f.now
				}
			}
			s := f.status(j)
			if s.State == job.Held && (s.Hold != job.HoldOwners || f.now-allThereSince > 5*time.Second) || f.now > 3*time.Hour || s.Failed > 0 {
				t.Errorf("seed %d, at %v: the job is %s (%s): %s", seed, f.now, s.State, s.Hold, s.Reason)
				break
			}
		}
	}
}

func TestFourOwnersFinishThoughOneIsSuspendedForAMoment(t *testing.T) {
	t.Parallel()
	f, all := fourOwners(t, 1)
	f.takes(time.Second, time.Second)
	all[0].cores = 16
	j := f.submit(terms(100, 100))
	f.runFor(3 * time.Second)
	f.suspend(all[:1], true)
	f.runFor(2 * time.Second)
	f.suspend(all[:1], false)
	f.ends(j, 10*time.Minute)
}

func TestAMachineThatHasForgottenATaskIsToldThatItHoldsIt(t *testing.T) {
	t.Parallel()
	f, all := fourOwners(t, 1)
	f.takes(5*time.Second, 5*time.Second)
	away(f, all[1:], true)
	j := f.submit(terms(1, 1))
	f.runFor(time.Second)
	f.suspend(all[:1], true)
	away(f, all[1:], false)
	f.runFor(20 * time.Second)
	f.suspend(all[:1], false)
	f.ends(j, time.Minute)
}

// The fifth has just paused, and counts as reachable for two minutes.
func TestNoCopyLeavesACombineToAnOwnerWhoTakesNoWork(t *testing.T) {
	t.Parallel()
	f, all := fourOwners(t, 1)
	all[3].speed = 0.0005
	fifth := f.enroll(1, 1)
	away(f, fifth, true)
	j := f.submit(terms(10, 10))
	f.runUntil(policy.LostAfter, j.Ended)
	f.setPresence(fifth, roster.Seen)
	f.ends(j, 5*time.Minute)
}

func TestAMachineThatForgotAFullHandWhileItWasSuspendedGetsWorkAgain(t *testing.T) {
	t.Parallel()
	for _, newLeader := range []bool{false, true} {
		f := newFleet(t, 1)
		f.step = 100 * time.Millisecond
		f.takes(5*time.Second, 5*time.Second)
		all := f.enroll(30, 1)
		f.vary(all, [2]int{16, 16}, [2]float64{1, 1})
		f.submit(terms(100_000, 100_000))
		f.runFor(time.Second)
		f.suspend(all[:1], true)
		f.runFor(20 * time.Second)
		if f.suspend(all[:1], false); newLeader {
			f.failOver()
		}
		if before := all[0].dealt; !f.runUntil(3*time.Minute, func() bool { return all[0].dealt > before+32 }) {
			t.Errorf("with a new leader %v: it was dealt %d tasks before, and %d since", newLeader, before, all[0].dealt-before)
		}
	}
}

// Nobody is fetching anything, so the two minutes' wait for those who are must not end the hold.
func TestAHoldForANeededOwnerWhoKeepsItsTasksLasts(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.step = 100 * time.Millisecond
	f.misbehave(f.enroll(4, 1)[:1], 1, hoard)
	j := f.submit(terms(8, 8))
	notice := f.held(j, job.HoldOwners, 10*time.Minute).Notice
	f.runFor(5 * time.Minute)
	if s := f.status(j); s.Hold != job.HoldOwners || s.Notice != notice {
		t.Errorf("it was held with notice %d, and is now %+v", notice, s)
	}
}
