package policy_test

import (
	"testing"
	"time"

	"capline/internal/kernel"
	"capline/internal/kernel/roster"
	"capline/internal/ledger/replica"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

func TestAnAnswerToAHoldForOwnersAcknowledgesNoLaterOverrun(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	gone := f.enroll(11, 1)[4:]
	away(f, gone, true)
	f.setPresence(gone, roster.Seen)
	j := f.submit(terms(200, 100))
	seen := f.held(j, job.HoldOwners, time.Minute)
	f.merge(1, 2)
	f.answerHold(j, seen.Notice, false)
	if f.runFor(time.Second); f.status(j).Hold != job.HoldOverrun {
		t.Errorf("after an answer to notice %d: %+v", seen.Notice, f.status(j))
	}
}

// Owners come and go, are merged and fail, leaders change, and the customer answers now and then.
func TestNoNoticeNamesTwoHolds(t *testing.T) {
	t.Parallel()
	kinds := map[job.Hold]bool{}
	for seed := range uint64(30) {
		f := newFleet(t, seed)
		f.step = 100 * time.Millisecond
		all := f.enroll(14, 1)
		broken := []uint32{0, 2, 200}[seed%3]
		f.misbehave(all, 1, onGroups(func(group uint32) bool { return group < broken }, failWith(exchange.TimeLimit)))
		j := f.submit(terms(200, 100))
		var last job.Status
		var highest uint32
		f.eachStep = func() {
			s := f.status(j)
			if s.State == job.Held && (s.Hold != last.Hold || s.Notice != last.Notice) {
				if kinds[s.Hold] = true; s.Notice <= highest {
					t.Fatalf("seed %d: a hold for %s has notice %d, after %d", seed, s.Hold, s.Notice, highest)
				}
				highest = s.Notice
			}
			last = s
		}
		for range 60 {
			switch some := all[f.random.IntN(len(all)):]; f.random.IntN(12) {
			case 0, 1, 2:
				away(f, some, true)
				f.setPresence(some, roster.Seen)
			case 3, 4:
				away(f, some, false)
				f.setPresence(some, roster.Reachable)
			case 5:
				if e := ident.Enrollment(2*f.merges + 1); f.merges < 2 {
					f.merge(e, e+1)
				}
			case 6, 7:
				f.failOver()
			case 8:
				f.answerHold(j, f.status(j).Notice, false)
			}
			f.runFor(time.Duration(f.random.IntN(100)) * f.step)
		}
	}
	if len(kinds) < 3 {
		t.Errorf("the only holds were %v", kinds)
	}
}

// In a small fleet tasks are parked for having failed with every owner, which only their leader has seen.
func TestAHoldOutlastsItsLeader(t *testing.T) {
	t.Parallel()
	for hold, broken := range map[job.Hold]uint32{job.HoldFailing: 143, job.HoldParked: 1, job.HoldOwners: 0} {
		f := newFleet(t, 6)
		f.step = 100 * time.Millisecond
		all := f.enroll(8, 1)
		f.misbehave(all, 1, onGroups(func(group uint32) bool { return group < broken }, failWith(exchange.NoRoom)))
		away(f, all[2:], hold == job.HoldOwners)
		j := f.submit(terms(150, 150))
		f.held(j, hold, time.Hour)
		f.runFor(10 * time.Second)
		before := f.status(j)
		f.failOver()
		if f.runUntil(5*time.Minute, func() bool {
			s := f.status(j)
			return s.Hold != hold || s.Notice != before.Notice || s.Reads != before.Reads
		}) {
			t.Errorf("it was %+v, and at %v is %+v", before, f.now, f.status(j))
		}
	}
}

func TestAnAnswerThatIsLostWithItsLeaderIsNotTakenForDone(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 6)
	f.misbehave(f.enroll(5, 1), 1, onGroups(func(group uint32) bool { return group == 0 }, failWith(exchange.TimeLimit)))
	j := f.submit(terms(20, 20))
	notice := f.held(j, job.HoldParked, time.Hour).Notice
	f.p.Resume(j.Order().ID, notice, true)
	f.failOver()
	f.answerHold(j, notice, true)
	if s := f.status(j); s.State != job.Finished || s.Failed != 1 {
		t.Errorf("%+v", s)
	}
}

func TestMoreTasksAreGivenUpThanOneEntryHolds(t *testing.T) {
	t.Parallel()
	const groups = 420_000
	f := newFleet(t, 1)
	f.enroll(2, 1)
	asked := terms(groups, groups)
	asked.Combine = false
	j := f.open(asked)
	// The log has the job as a leader would leave it who had found each task to fail for both owners.
	id, parked := j.Order().ID, job.Note{Tolerated: true, HoldRecord: job.HoldRecord{Holds: 1, Hold: job.HoldParked}}
	f.k.Apply(kernel.NewEntry(nil).Store(id, 0, groups, ident.Hash{}).Decided(kernel.Commands{}.SetLimit(id, groups).SetWindow(id, 256)), false)
	for seq := uint64(1); j.FreshLeft() > 0; seq++ {
		for _, m := range f.machines {
			turn := kernel.Turn{Machine: m.id, Enrollment: m.enrollment, Seq: seq, Want: 32, Offers: []kernel.Offer{{Job: j.Number(), N: 32}}}
			if int(m.id) < f.k.Machines() {
				_, held := f.k.Holdings(m.id)
				for _, task := range held {
					turn.Reports = append(turn.Reports, kernel.Report{Held: task, Failure: exchange.TimeLimit})
				}
			}
			f.k.Apply(kernel.NewEntry(nil).Turn(&turn), false)
		}
	}
	f.k.Apply(kernel.NewEntry(nil).Decided(kernel.Commands{}.SetNote(id, parked.Encode())), false)
	away(f, f.machines, true)
	f.failOver()
	f.eachStep = func() {
		if len(f.flying) > replica.MaxCommand {
			t.Fatalf("an entry has %d bytes", len(f.flying))
		}
	}
	f.answerHold(j, 1, true)
	if s := f.status(j); s.Failed < groups-64 {
		t.Errorf("%+v", s)
	}
}

// The last release showed a hold for owners as notice 1, and left nothing of it in the note.
func TestAnOverrunJustAfterAnUpgradeTakesNoEarlierNotice(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	away(f, f.enroll(11, 1)[4:], true)
	j := f.submit(terms(200, 100))
	f.runFor(time.Minute)
	f.k.Apply(kernel.NewEntry(nil).Decided(kernel.Commands{}.SetNote(j.Order().ID, job.Note{OpenedMs: 1}.Encode())), false)
	f.failOver()
	f.merge(1, 2)
	f.answerHold(j, 1, false)
	if f.runFor(time.Second); f.status(j).Hold != job.HoldOverrun {
		t.Errorf("%+v", f.status(j))
	}
}
