package jobstatus

import (
	"slices"
	"testing"

	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

func joined(own ...job.Status) job.Status {
	terms := job.Terms{Groups: uint32(100 * len(own)), Cap: uint32(20 * len(own)), Checks: 1}
	cut, parts := terms.Cut(len(own)), make([]Part, len(own))
	for i, s := range own {
		s.Terms = terms.OfSlice(cut[i], 0)
		parts[i] = Part{cut.Slice(ident.Job{1}, terms, i), s}
	}
	return Join(parts)
}

func heldFor(hold job.Hold) job.Status { return job.Status{State: job.Held, Hold: hold, Notice: 1} }

func TestAJobHasOneStateForAllItsSlices(t *testing.T) {
	running, finished, cancelled := job.Status{State: job.Running}, job.Status{State: job.Finished}, job.Status{State: job.Cancelled}
	for _, c := range []struct {
		own   []job.Status
		state job.State
		hold  job.Hold
	}{
		{[]job.Status{finished, running}, job.Running, ""},
		{[]job.Status{cancelled, running}, job.Running, ""},
		{[]job.Status{finished, cancelled}, job.Cancelled, ""},
		{[]job.Status{finished, finished}, job.Finished, ""},
		{[]job.Status{heldFor(job.HoldParked), running}, job.Running, ""},
		{[]job.Status{heldFor(job.HoldParked), finished}, job.Held, job.HoldParked},
		{[]job.Status{running, heldFor(job.HoldOwners)}, job.Held, job.HoldOwners},
		{[]job.Status{heldFor(job.HoldOwners), heldFor(job.HoldDisputed)}, job.Held, job.HoldDisputed},
	} {
		if s := joined(c.own...); s.State != c.state || s.Hold != c.hold {
			t.Errorf("%+v make a job that is %s %s", c.own, s.State, s.Hold)
		}
	}
}

func TestTheAnswerToOneSlicesHoldIsNoAnswerToAnothers(t *testing.T) {
	failing, short := heldFor(job.HoldFailing), heldFor(job.HoldOwners)
	first := joined(short, failing)
	if next := joined(short, job.Status{State: job.Running, Notice: 1}); IsAnswered(&first, &short) || !IsAnswered(&first, &failing) || next.Notice == first.Notice {
		t.Errorf("the holds %s and %s have the notices %d and %d", first.Hold, next.Hold, first.Notice, next.Notice)
	}
}

func TestAJobNumbersItsSlicesTasksAsItsOwnAndKeepsARestoresReason(t *testing.T) {
	doubted := []ident.Task{ident.GroupTask(5), ident.CombineTask(1)}
	s := joined(job.Status{State: job.Cancelled, Reason: "enough", Disputed: doubted}, job.Status{State: job.Cancelled, Reason: job.RestoredFrom, Disputed: doubted})
	want := []ident.Task{ident.CombineTask(2), ident.CombineTask(3), ident.GroupTask(5), ident.GroupTask(105)}
	if !slices.Equal(s.Disputed, want) || !job.EndedByRestore(s.Reason) {
		t.Errorf("the job has the disputed tasks %v, and the reason %q", s.Disputed, s.Reason)
	}
}
