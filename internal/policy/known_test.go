package policy_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"capline/internal/kernel"
	"capline/internal/lab/knownbugs"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

func TestKnownAFrozenMachinesBidIsDealt(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	frozen := f.enroll(30, 1)[0]
	f.eachStep = func() {
		if frozen.asking {
			frozen.awayUntil = time.Hour
		}
	}
	j := f.submit(terms(100, 50))
	f.runFor(time.Second)
	knownbugs.Expect(t, "k7-frozen-machine-is-charged", j.Exposure(frozen.enrollment) > 0, fmt.Sprint("its owner was charged for ", j.Exposure(frozen.enrollment)))
}

func TestKnownTheLastLotsOfATightFleetAreTooSmallForTheBound(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.vary(f.enroll(83, 1), [2]int{1, 8}, [2]float64{0.1, 10})
	j, fewest := f.submit(terms(2000, 100)), 83
	f.granted = func(_ *machine, g *kernel.Grant) {
		if g.From() == kernel.Won {
			fewest = min(fewest, 1+len(slices.DeleteFunc(slices.Clone(f.machines), func(m *machine) bool { return j.Room(m.enrollment) == 0 })))
		}
	}
	f.finish(j, 5*time.Minute)
	// A lot names at least two, and the bound is 2 × 100 / 2000.
	knownbugs.Expect(t, "k18-small-lots", 2*10 > fewest, fmt.Sprint("a lot was among ", fewest, " owners"))
}

func TestKnownAPlacerThatHidesOtherOwnersChoosesTheReaders(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.enroll(100, 1)
	f.offers = func(m *machine) bool { return m.id <= 2 }
	asked := terms(1, 1)
	asked.Combine = false
	j := f.submit(asked)
	f.runUntil(time.Minute, j.Ended)
	knownbugs.Expect(t, "k19-placer-chooses-readers", j.Exposure(1)+j.Exposure(2) == 2, fmt.Sprint("the job is ", f.status(j).State))
}

func TestKnownOwnersInLeaguePassAWrongResult(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.misbehave(f.enroll(10, 1)[:2], 1, func(_ *machine, r *exchange.Report) bool {
		r.Sealed = []byte("the same lie")
		return true
	})
	asked := terms(2000, 2000)
	asked.Combine = false
	j := f.submit(asked)
	f.finish(j, 20*time.Minute)
	page, _, _ := j.Results(0, 1<<20)
	lies := bytes.Count(page, []byte("the same lie"))
	knownbugs.Expect(t, "k20-owners-in-league", lies > 0, fmt.Sprint(lies, " lies were accepted"))
}

func TestKnownATranscriptIsTheSameWhateverTheResults(t *testing.T) {
	t.Parallel()
	transcriptWith := func(result string) []byte {
		f := newFleet(t, 1)
		f.misbehave(f.enroll(4, 1), 1, func(_ *machine, r *exchange.Report) bool {
			r.Sealed = []byte(result)
			return true
		})
		j := f.submit(terms(1, 1))
		f.finish(j, time.Minute)
		return slices.Concat(j.Transcript()...)
	}
	knownbugs.Expect(t, "k21-transcript-lacks-results", bytes.Equal(transcriptWith("yes"), transcriptWith("nay")), "two runs with other results")
}

func TestKnownAPlacerThatDropsChosenBidsHoldsAJob(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.step = time.Second
	f.enroll(30, 1)
	f.offers = func(m *machine) bool { return m.id <= 2 }
	j := f.submit(terms(400, 200))
	f.runUntil(3*time.Hour, j.Ended)
	knownbugs.Expect(t, "k27-owners-who-never-bid-hold-job", f.status(j).State == job.Held, f.status(j).Reason)
}

func TestKnownEachDrawOfALotIsAFurtherChance(t *testing.T) {
	t.Parallel()
	const owners = 200
	f := newFleet(t, 1)
	f.step = 100 * time.Millisecond
	f.enroll(owners, 1)
	j, named := f.submit(terms(owners, owners)), map[ident.Enrollment]bool{}
	f.offers = func(m *machine) bool { return j.FreshLeft() > 0 || m.id <= 2 }
	f.eachStep = func() {
		for _, e := range j.View().Named(ident.CombineTask(0)) {
			named[e] = true
		}
	}
	f.runUntil(time.Minute, j.Ended)
	knownbugs.Expect(t, "k18-small-lots", len(named) > 5, fmt.Sprint(len(named), " of ", owners, " owners were named for one combine"))
}

// One placer among many hardly moves their mean lag, and its own word comes only with its machines' requests. So for the first seconds the shard has none.
func TestASuddenOverloadIsNotTakenForAbandonment(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.takes(50*time.Millisecond, 100*time.Millisecond)
	f.enroll(24, 1)
	asked := terms(60, 60)
	asked.Combine = false
	j := f.submit(asked)
	dealt := 0
	f.granted = func(*machine, *kernel.Grant) {
		if dealt++; dealt == 110 {
			f.inputDelay, f.coy = 10*time.Second, true
		}
	}
	f.runUntil(time.Minute, func() bool { return f.coy })
	f.runFor(5 * time.Second)
	f.coy = false
	f.ends(j, 5*time.Minute)
	if j.Counts().Reads > 121 {
		t.Error(j.Counts().Reads, "reads, where 120 and one copy would do")
	}
}

func TestAKeyThatIsLongMissingSpendsNoReads(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.step = 200 * time.Millisecond
	f.takes(20*time.Second, 30*time.Second)
	f.vary(f.enroll(12, 1), [2]int{4, 4}, [2]float64{1, 1})
	asked := terms(20, 20)
	asked.Combine = false
	j := f.submit(asked)
	f.runFor(5 * time.Second)
	f.loseKey(j, 140*time.Second)
	f.ends(j, 10*time.Minute)
	if j.Counts().Reads > 40 {
		t.Error(j.Counts().Reads, "reads, where 40 would do")
	}
}

func TestOnePlacersLastingDelayKeepsNoJobWaitingForEverForOwnersWhoNeverBid(t *testing.T) {
	t.Parallel()
	ends := func(delay time.Duration) bool {
		f := newFleet(t, 1)
		f.step = time.Second
		late := f.enroll(16, 1)[0]
		late.insistent, late.inputDelay = true, delay
		cutOff(f.enroll(14, 1))
		return f.runUntil(3*time.Hour, f.submit(terms(400, 200)).Ended)
	}
	if !ends(0) {
		t.Fatal("it stands with no delay too")
	}
	if !ends(3 * time.Second) {
		t.Error("it has not ended after three hours")
	}
}

// amongFailers runs a job on 200 sound machines and so many that always fail, until it ends or is held.
func amongFailers(t *testing.T, seed uint64, failers int) job.Status {
	f := newFleet(t, seed)
	f.step = 100 * time.Millisecond
	f.enroll(200, 1)
	f.misbehave(haste(f.enroll(failers, 1)), 1, fail)
	j := f.submit(terms(200, 100))
	f.runUntil(10*time.Minute, func() bool { return j.Ended() || f.now%time.Second == 0 && f.status(j).State == job.Held })
	return f.status(j)
}

func TestNoSoundGroupIsParkedWhereNineteenMachinesInTwentyFail(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		if s := amongFailers(t, seed, 4000); s.State != job.Finished {
			t.Error(s.Reason)
		}
	}
}

func TestKnownSoundGroupsAreParkedWhereNearlyAllMachinesFail(t *testing.T) {
	t.Parallel()
	s := amongFailers(t, 1, 30_000)
	knownbugs.Expect(t, "k29-most-machines-fail", s.Parked > 0, s.Reason)
}
