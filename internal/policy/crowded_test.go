package policy_test

import (
	"slices"
	"testing"
	"time"

	"capline/internal/kernel"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/replica"
	"capline/internal/policy"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/wire"
)

func TestAPlacerCanNameEveryJobThatRuns(t *testing.T) {
	if wire.MaxUnserved <= directory.MaxLiveJobs {
		t.Errorf("it can name %d of %d", wire.MaxUnserved, directory.MaxLiveJobs)
	}
}

func TestAPlacerIsToldNowAndThenWhichOfItsRefusedJobsStillRun(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	machines := f.enroll(40, 1)
	f.offers = func(*machine) bool { return false }
	id := f.submit(terms(400, 400)).Order().ID
	f.runFor(time.Second)
	f.offers = nil
	list, told := wire.Unserved{{}, id}, 0
	for _, m := range machines {
		a := f.bid(m)
		a.Unserved = list
		f.p.Plan(policy.Conditions{Serving: true}, []*policy.Ask{a})
		if a.Offered > 0 || len(a.Running) > 0 && !slices.Equal(a.Running, list[1:]) {
			t.Fatalf("it offers %d tasks, and says that %v run", a.Offered, a.Running)
		}
		told += len(a.Running)
	}
	if told != 1 {
		t.Errorf("the placer was told %d times", told)
	}
}

func TestTheNotesOfManyJobsTakeSeveralEntries(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	var update feed.Update
	for i := range 1600 {
		update.Open = append(update.Open, job.Order{ID: ident.Job{1, byte(i >> 8), byte(i)}, Terms: terms(4, 4), Customer: f.customer})
	}
	f.change(update)
	f.runFor(time.Second)
	busy := job.Note{OpenedMs: 1, Attempts: slices.Repeat([]job.AttemptClocks{{Machine: 100_000, Task: 100_000, SilentSeconds: 100, KeptSeconds: 100, WaitSeconds: 100}}, 128)}
	for _, order := range update.Open {
		f.k.Apply(kernel.NewEntry(nil).Decided(kernel.Commands{}.SetNote(order.ID, busy.Encode())), false)
	}
	f.k.Apply(kernel.NewEntry(nil).CancelAll("all at once"), false)
	f.failOver()
	f.eachStep = func() {
		if len(f.flying) > replica.MaxCommand {
			t.Fatalf("an entry has %d bytes", len(f.flying))
		}
	}
	f.runFor(time.Second)
	for _, order := range update.Open {
		if job.ReadNote(f.k.Job(order.ID).Note()).EndedMs == 0 {
			t.Fatalf("the note of %v was not saved", order.ID)
		}
	}
}
