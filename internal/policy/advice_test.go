package policy_test

import (
	"strings"
	"testing"
	"time"

	"capline/internal/cli/jobtext"
	"capline/internal/kernel/roster"
	"capline/internal/proto/exchange"
	"capline/internal/proto/job"
)

func TestAJobWhoseLastTaskKeepsFailingHasNoForecastAndBlamesNoAbsence(t *testing.T) {
	t.Parallel()
	for _, owners := range []int{4, 8, 16, 17, 18, 40} {
		f := newFleet(t, 1)
		f.misbehave(f.enroll(owners, 1), 1, onGroups(func(group uint32) bool { return group == 3 }, failWith(exchange.TimeLimit)))
		j := f.submit(terms(40, 40))
		held, readers := f.held(j, job.HoldParked, time.Hour), f.readersOf(j, 3)
		f.answerHold(j, held.Notice, false)
		f.eachStep = func() {
			if s := f.status(j); s.SecondsLeft > 0 || strings.Contains(s.Reason, "away") {
				t.Fatalf("with %d owners, %.1f s are left: %s", owners, s.SecondsLeft, s.Reason)
			}
		}
		f.runFor(3 * time.Minute)
		if found := f.readersOf(j, 3) > readers; found != (held.OwnersMissing == 0) || held.Needs != job.NeedsTime {
			t.Errorf("with %d owners it needs %q, and a resume found readers (%v), after: %s", owners, held.Needs, found, held.Reason)
		}
	}
}

func TestTheCapThatIsAdvisedNeedsNoOwnerWhoIsOffline(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		f := newFleet(t, seed)
		online, offline := 4+f.random.IntN(40), f.random.IntN(60)
		gone := f.enroll(online+offline, 1)[online:]
		away(f, gone, true)
		f.setPresence(gone, roster.Seen)
		asked := terms(100+f.random.Uint32N(400), 1)
		plan := asked.Plan(online + offline)
		plan.OwnersOffline = offline
		advised := jobtext.SmallestCapOfGroups(asked, plan)
		asked.Cap, _ = job.CapGroups(advised.Share, asked.Groups)
		if advised.NoMargin {
			asked.MergeMargin = 1
		}
		f.finish(f.submit(asked), 10*time.Minute)
	}
}

// Every owner gives back a share of its tasks, and never does those.
func TestTheOwnersThatAreMissingAllowForAttemptsThatGoOnBeingLost(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		f := newFleet(t, seed)
		f.step = 100 * time.Millisecond
		asked, share := terms(300+f.random.Uint32N(300), 40), 0.15+0.3*f.random.Float64()
		enroll := func(owners int) {
			for _, m := range f.enroll(owners, 1) {
				lost := map[any]bool{}
				m.behave = func(r *exchange.Report) bool {
					if _, drawn := lost[r.Task]; !drawn {
						lost[r.Task] = f.random.Float64() < share
					}
					return !lost[r.Task] || failWith(exchange.Disowned)(m, r)
				}
			}
		}
		enroll(asked.Plan(0).OwnersNeeded + 2)
		j := f.submit(asked)
		s := f.held(j, job.HoldOwners, time.Hour)
		if enroll(s.OwnersMissing); !f.runUntil(time.Hour, j.Ended) {
			t.Errorf("seed %d loses %.2f: it was held because %s, and then because %s", seed, share, s.Reason, f.status(j).Reason)
		}
	}
}

// Each owner, old or new, stays for about 24 tasks' time and leaves for good.
func TestTheOwnersThatAreMissingAllowForShortSessions(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		f, ends := newFleet(t, seed), map[*machine]time.Duration{}
		f.step = 500 * time.Millisecond
		f.takes(20*time.Second, 20*time.Second)
		enroll := func(owners int) {
			for _, m := range f.enroll(owners, 1) {
				m.cores, ends[m] = 2, f.now+time.Duration(f.random.ExpFloat64()*float64(8*time.Minute))
			}
		}
		f.eachStep = func() {
			for _, m := range f.machines {
				if f.now >= ends[m] && m.awayUntil == 0 {
					f.drop(m, 1000*time.Hour)
					f.setPresence([]*machine{m}, roster.Seen)
				}
			}
		}
		asked := terms(400, 40)
		enroll(asked.Plan(0).OwnersNeeded + 2)
		j := f.submit(asked)
		s := f.held(j, job.HoldOwners, time.Hour)
		if enroll(s.OwnersMissing); !f.runUntil(30*time.Minute, j.Ended) {
			t.Errorf("seed %d: it was held because %s, and then because %s", seed, s.Reason, f.status(j).Reason)
		}
	}
}
