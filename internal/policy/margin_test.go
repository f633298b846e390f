package policy_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"capline/internal/kernel"
	"capline/internal/kernel/roster"
	"capline/internal/policy"
	"capline/internal/proto/exchange"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// watchLimit fails the test if a job's limit ever passes a figure.
func (f *fleet) watchLimit(j *kernel.Job, most uint32) {
	f.eachStep = func() {
		if j.Limit() > most {
			f.t.Fatalf("at %v the limit is %d, and should be at most %d", f.now, j.Limit(), most)
		}
	}
}

func (f *fleet) ends(j *kernel.Job, within time.Duration) {
	f.t.Helper()
	if !f.runUntil(within, j.Ended) {
		f.t.Fatalf("at %v the job has not ended: %+v", f.now, f.status(j))
	}
}

// tightFleet just keeps a job of 400 groups at half of a cap of 200.
func tightFleet(t *testing.T, seed uint64) (*fleet, []*machine) {
	f := newFleet(t, seed)
	f.step = 100 * time.Millisecond
	f.takes(time.Second, 4*time.Second)
	all := f.enroll(21+f.random.IntN(4), 1)
	f.vary(all, [2]int{1, 32}, [2]float64{0.5, 2})
	return f, all
}

func TestNoSuspensionRaisesALimit(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		f, all := tightFleet(t, seed)
		j := f.submit(terms(400, 200))
		f.watchLimit(j, 100)
		f.runFor(time.Duration(f.random.IntN(60)) * f.step)
		some := all[:1+f.random.IntN(len(all)-1)]
		f.suspend(some, true)
		if f.runFor(time.Duration(f.random.IntN(4)) * time.Second); seed%3 == 0 {
			f.failOver()
		}
		if seed%5 == 0 {
			f.step = time.Second
			f.runFor(70 * time.Minute)
			f.step = 100 * time.Millisecond
		}
		f.suspend(some, false)
		f.ends(j, 10*time.Minute)
	}
}

func TestAJobDoesNotWaitForOwnersWhomItCanDoWithout(t *testing.T) {
	t.Parallel()
	for name, leave := range map[string]func(*fleet, []*machine){
		"suspended": func(f *fleet, some []*machine) { f.suspend(some, true) },
		"in an outage": func(f *fleet, some []*machine) {
			some = append(f.enroll(20, 1), some...)
			away(f, some, true)
			f.setPresence(some, roster.Seen)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, 1)
			f.takes(time.Second, 2*time.Second)
			all := f.enroll(21, 1)
			f.vary(all, [2]int{4, 4}, [2]float64{1, 1})
			j := f.submit(terms(400, 200))
			f.watchLimit(j, 100)
			f.runFor(2 * time.Second)
			leave(f, all[:3])
			f.ends(j, 4*time.Minute)
		})
	}
}

func TestSuspendedOwnersDoNotStartAJob(t *testing.T) {
	t.Parallel()
	for _, owners := range []int{11, 100} {
		f := newFleet(t, 1)
		some := f.enroll(owners, 1)[4:]
		f.suspend(some, true)
		j := f.submit(terms(400, 200))
		f.runFor(time.Minute)
		if s := f.held(j, job.HoldOwners, time.Second); s.Reads > 0 {
			t.Errorf("it has %d reads: %s", s.Reads, s.Reason)
		}
		f.suspend(some, false)
		f.ends(j, time.Minute)
	}
}

// The directory tells of an outage a little after the shard has found the first attempts lost.
func TestNoOutageRaisesALimitForTheWorkThatWasInHand(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		f, all := tightFleet(t, seed)
		j := f.submit(terms(400, 200))
		f.watchLimit(j, 100)
		f.runFor(time.Duration(10+f.random.IntN(40)) * f.step)
		frozen := all[f.random.IntN(len(all)/2):]
		for _, m := range frozen {
			m.awayUntil = 100 * time.Hour
		}
		f.runFor(policy.LostAfter + time.Second)
		f.setPresence(frozen, roster.Seen)
		if f.runFor(time.Duration(f.random.IntN(300)) * time.Second); seed%3 == 0 {
			f.failOver()
			f.runFor(3 * time.Minute)
		}
		away(f, frozen, false)
		f.setPresence(frozen, roster.Reachable)
		f.ends(j, 10*time.Minute)
	}
}

func TestNoOtherJobRaisesALimit(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		f, all := tightFleet(t, seed)
		small := all[:10+f.random.IntN(6)]
		other := f.submit(terms(1000, 1000))
		f.misbehave(small, 1, func(m *machine, r *exchange.Report) bool {
			return r.Job != other.Order().ID || failWith(exchange.NoRoom)(m, r)
		})
		f.runFor(time.Duration(10+f.random.IntN(60)) * time.Second)
		j := f.submit(terms(400, 200))
		f.watchLimit(j, 100)
		f.runUntil(3*time.Minute, j.Ended)
		f.steps = f.steps.Cancel(other.Order().ID, "")
		f.ends(j, 10*time.Minute)
	}
}

// besideALargeJob starts a job that needs some machines which have been giving back another job's tasks as too large.
func besideALargeJob(t *testing.T, seed uint64) (f *fleet, j, large *kernel.Job) {
	f = newFleet(t, seed)
	f.step = 100 * time.Millisecond
	f.enroll(10, 1)
	small := f.enroll(14, 1)
	f.vary(small, [2]int{16, 16}, [2]float64{1, 1})
	large = f.submit(terms(20_000, 20_000))
	f.misbehave(small, 1, func(m *machine, r *exchange.Report) bool {
		return r.Job != large.Order().ID || failWith(exchange.NoRoom)(m, r)
	})
	f.runFor(20 * time.Second)
	return f, f.submit(terms(100, 50)), large
}

func TestNoMachineRestsForAJobThatWasTooLargeAndHasEnded(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		f, j, large := besideALargeJob(t, seed)
		f.watchLimit(j, 25)
		f.steps = f.steps.Cancel(large.Order().ID, "")
		f.ends(j, 30*time.Second)
	}
}

func TestNoJobWaitsForMachinesThatRestFromOthers(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		f, j, _ := besideALargeJob(t, seed)
		f.watchLimit(j, 25)
		f.ends(j, 30*time.Second)
	}
	for _, failure := range []exchange.Failure{exchange.NoRoom, exchange.TimeLimit, exchange.Crashed} {
		f := newFleet(t, 1)
		f.step = 100 * time.Millisecond
		f.enroll(10, 1)
		small := f.enroll(14, 1)
		f.vary(small, [2]int{16, 16}, [2]float64{1, 1})
		others := []ident.Job{f.submit(terms(20_000, 20_000)).Order().ID, f.submit(terms(20_000, 20_000)).Order().ID}
		spoilt := 0
		f.misbehave(small, 1, func(m *machine, r *exchange.Report) bool {
			if slices.Contains(others, r.Job) {
				spoilt++
				return failWith(failure)(m, r)
			}
			return true
		})
		f.runFor(20 * time.Second)
		j, before := f.submit(terms(100, 50)), spoilt
		f.watchLimit(j, 25)
		if f.ends(j, 30*time.Second); spoilt > before+len(small) {
			t.Errorf("work for one job cut short the rests from the others, of which %d more tasks were spoilt", spoilt-before)
		}
	}
}

func TestAMachineThatFailsEverythingSpoilsOneTaskOfANewJob(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.step = 100 * time.Millisecond
	f.enroll(24, 1)
	broken := f.enroll(4, 1)
	f.vary(broken, [2]int{16, 16}, [2]float64{1, 1})
	f.misbehave(broken, 1, fail)
	f.submit(terms(20_000, 20_000))
	f.runFor(10 * time.Second)
	dealt := map[*machine]int{}
	f.granted = func(m *machine, _ *kernel.Grant) { dealt[m]++ }
	f.ends(f.submit(terms(200, 100)), time.Minute)
	for _, m := range broken {
		if dealt[m] > 1 {
			t.Errorf("machine %d was dealt %d tasks", m.id, dealt[m])
		}
	}
}

func TestDisksThatHoldAnotherJobsDataRaiseNoLimit(t *testing.T) {
	t.Parallel()
	f, all := tightFleet(t, 1)
	fetched(all[:14]...)
	for _, m := range all[14:] {
		m.data, m.declined = append(m.data, weights.ID()+1), append(m.declined, weights.ID())
	}
	j := f.submit(withData(terms(400, 200)))
	f.watchLimit(j, 100)
	f.step = time.Second
	f.runFor(90 * time.Minute)
	f.step = 100 * time.Millisecond
	for _, m := range all {
		m.declined = nil
		fetched(m)
	}
	f.ends(j, 5*time.Minute)
}

func withMemory(t job.Terms, memoryMiB uint32) job.Terms {
	t.Function.Module[0], t.Function.MemoryMiB = 1, memoryMiB
	return t
}

func lend(machines []*machine, memoryMiB uint32) []*machine {
	for _, m := range machines {
		m.memoryMiB = memoryMiB
	}
	return machines
}

// The small machines come to the shard one by one, so for a while it could take the rest of them for enough.
func TestALimitRisesForUnfitOwnersOnlyIfTheRestCanFinish(t *testing.T) {
	t.Parallel()
	for _, owners := range []int{12, 25} {
		for fit, limit := range map[int]uint32{3: 100, 7: 100, 12: 200} {
			f := newFleet(t, 1)
			f.enroll(fit, 1)
			for i, m := range lend(f.enroll(owners-fit, 1), 512) {
				m.awayUntil = time.Duration(i) * 3 * time.Second
			}
			j := f.submit(withMemory(terms(400, 200), 1024))
			if f.watchLimit(j, limit); fit == 12 {
				f.ends(j, 5*time.Minute)
				continue
			}
			f.runFor(2 * time.Minute)
			if s := f.held(j, job.HoldOwners, time.Minute); f.largestExposure(j) > 100 || s.OwnersMissing == 0 {
				t.Errorf("with %d of %d owners fit, one read %d groups: %s", fit, owners, f.largestExposure(j), s.Reason)
			}
		}
	}
}

func TestAMachineWithOnlyTheFunctionsMemoryIsDealtNothing(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		recordBytes uint64
		memoryMiB   uint32
		dealt       bool
	}{{0, 1024, false}, {0, 1025, false}, {0, 1026, true}, {600_000, 1025, false}, {9000, 1025, true}, {9000, 1024, false}} {
		f := newFleet(t, 1)
		f.groupBytes = 900_000
		lend(f.enroll(24, 1), c.memoryMiB)
		j := f.submit(withMemory(terms(400, 200), 1024))
		f.p.NoteRecords(j.Order().ID, c.recordBytes)
		if f.runFor(2 * time.Second); j.Counts().Grants > 0 != c.dealt {
			t.Errorf("%+v: %d grants", c, j.Counts().Grants)
		}
	}
}

func TestTheHourIsOneUnbrokenStretch(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.step = time.Second
	all := f.enroll(22, 1)
	for _, m := range all[14:] {
		m.awayUntil = 100 * time.Hour
	}
	f.setPresence(all[14:], roster.Seen)
	j := f.submit(terms(400, 200))
	f.watchLimit(j, 100)
	f.runFor(40 * time.Minute)
	away(f, all[14:15], false)
	f.setPresence(all[14:15], roster.Reachable)
	f.runFor(40 * time.Minute)
	f.eachStep = nil
	f.ends(j, 30*time.Minute)
}

func TestTwoOwnersAreWithinTheCapsShareOfAnUploadThatBreaksOff(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.vary(f.enroll(6, 8), [2]int{16, 16}, [2]float64{20, 20})
	away(f, f.enroll(20, 1), true)
	f.setPresence(f.machines[48:], roster.Seen)
	j := f.open(terms(6000, 3000))
	f.steps = f.steps.Store(j.Order().ID, 0, 2000, ident.Hash{})
	f.runFor(10 * time.Second)
	f.failOver()
	f.runFor(time.Minute)
	f.merge(1, 2)
	if s := f.status(j); f.largestExposure(j) > 500 || s.LargestExposure > 1000 || s.Accepted < 500 || s.Limit != 1500 {
		t.Errorf("of 2000 stored groups they have read %d, with %d accepted and a limit of %d", s.LargestExposure, s.Accepted, s.Limit)
	}
	away(f, f.machines, false)
	f.setPresence(f.machines, roster.Reachable)
	f.steps = f.steps.Store(j.Order().ID, 2000, 4000, ident.Hash{})
	f.finish(j, 10*time.Minute)
}

func TestAJobThatEndsDuringItsUploadReportsAnOwnerOverTheCapsShare(t *testing.T) {
	t.Parallel()
	for _, mergeFirst := range []bool{true, false} {
		f := newFleet(t, 1)
		f.enroll(100, 1)
		j := f.open(terms(20_000, 2000))
		f.steps = f.steps.Store(j.Order().ID, 0, 10_000, ident.Hash{})
		if f.runFor(2 * time.Minute); mergeFirst {
			f.merge(1, 2, 3, 4)
		}
		if s := f.status(j); len(s.Overruns) > 0 {
			t.Errorf("while the rest may still come, %d of 20000 groups are an overrun", s.LargestExposure)
		}
		f.steps = f.steps.Cancel(j.Order().ID, "")
		f.ends(j, time.Second)
		if effect := j.PreviewMerge(roster.Merge{1, 2, 3, 4}, ""); effect.Cap != 1000 || effect.Exposure <= 1000 {
			t.Errorf("the preview is %+v", effect)
		}
		f.merge(1, 2, 3, 4)
		f.merge(5, 6)
		if s := f.status(j); len(s.Overruns) != 1 || len(s.Overruns[0].Groups) != int(s.LargestExposure) || s.CapInForce() != 1000 {
			t.Errorf("one owner has read %d of 10000 groups under a cap of 10%%, and there are %d overruns", s.LargestExposure, len(s.Overruns))
		}
	}
}

func TestAJobReadsNothingUntilEnoughOwnersHaveShownTheMemory(t *testing.T) {
	t.Parallel()
	for name, presence := range map[string]roster.Presence{"the small ones are slow to bid": roster.Reachable, "they are away": roster.Seen} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, 1)
			f.step = 100 * time.Millisecond
			f.enroll(3, 1)
			small := lend(f.enroll(22, 1), 512)
			away(f, small, true)
			f.setPresence(small, presence)
			j := f.submit(withMemory(terms(400, 200), 1024))
			if f.runFor(10 * time.Second); !strings.Contains(f.status(j).Reason, "memory") {
				t.Errorf("it waits, and says: %s", f.status(j).Reason)
			}
			s := f.held(j, job.HoldOwners, 3*time.Minute)
			if f.resume(j, false); j.Counts().Reads > 0 || s.Liftable || j.Limit() != 100 {
				t.Fatalf("it has %d reads at a limit of %d: %s", j.Counts().Reads, j.Limit(), s.Reason)
			}
			f.failOver()
			f.enroll(s.OwnersMissing, 1)
			f.ends(j, 10*time.Minute)
		})
	}
}

// A new leader of the directory calls nobody away for its first two minutes.
func TestNoOutageRaisesALimitThoughTheDirectoryTellsOfItLate(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		f := newFleet(t, seed)
		f.step = 100 * time.Millisecond
		f.takes(2*time.Second, 4*time.Second)
		all := f.enroll(21, 1)
		f.vary(all, [2]int{16, 16}, [2]float64{1, 1})
		j := f.submit(terms(400, 200))
		f.watchLimit(j, 100)
		f.runFor(time.Second)
		away(f, all[7:], true)
		f.runFor(90 * time.Second)
		f.unsure = true
		f.runFor(time.Duration(1+seed%2) * policy.LostAfter)
		f.unsure = false
		f.runFor(time.Second)
		f.setPresence(all[7:], roster.Seen)
		f.runFor(time.Minute)
		away(f, all, false)
		f.setPresence(all, roster.Reachable)
		f.ends(j, 10*time.Minute)
	}
}

// A ledger that lacks a job's key has machines drop its tasks, which is no fault of theirs.
func TestNoLimitRisesForTasksThatWereDroppedWhileAJobsKeyWasMissing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		f := newFleet(t, seed)
		f.step = 100 * time.Millisecond
		f.takes(2*time.Second, 4*time.Second)
		all := f.enroll(21, 1)
		f.vary(all, [2]int{16, 16}, [2]float64{1, 1})
		j := f.submit(terms(400, 200))
		f.watchLimit(j, 100)
		f.runFor(time.Duration(1+seed) * time.Second)
		f.failOver()
		f.p = policy.New(f.k.View(), f.random)
		f.tell(feed.Update{}, 0)
		for _, m := range all {
			m.queue, m.running, m.insistent = nil, nil, true
		}
		f.runFor(time.Duration(130+seed*10) * time.Second)
		f.p.Admit(j.Order().ID)
		for _, m := range all {
			m.insistent, m.forgot = false, true
		}
		f.ends(j, 90*time.Second)
	}
}
