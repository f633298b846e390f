package control

import (
	"bytes"
	"testing"

	"capline/internal/base/codec"
	"capline/internal/jobstatus"
	"capline/internal/kernel"
	"capline/internal/proto/api"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// unfedRerun returns a kernel with a rerun that has none of its charges yet.
func unfedRerun() (*kernel.Kernel, *job.Order) {
	order := job.Order{
		ID: ident.Job{2}, Terms: job.Terms{Groups: 10_000, Documents: 10_000, Cap: 5, Checks: 1, Weight: 1},
		Rerun: &job.Rerun{Input: ident.Job{1}, After: ident.Job{1}, Readers: 10_000},
	}
	k := new(kernel.Kernel)
	k.Apply(kernel.NewEntry(nil).Follow(&feed.Update{To: 1, Open: []job.Order{order}}), false)
	return k, &order
}

func TestARerunThatHasYetToInheritAnOverrunIsNotShownAsRunning(t *testing.T) {
	k, order := unfedRerun()
	for want, overruns := range map[job.State][]job.Overrun{job.Running: nil, job.Held: {{Owner: 1}}} {
		status := api.JobStatus{ID: order.ID, Status: jobstatus.Of(k.Job(order.ID))}
		earlier := count{run: order.Input(), finding: finding{Status: job.Status{Overruns: overruns}}}
		if earlier.show(&status); status.State != want || (status.Hold == job.HoldOverrun) != (want == job.Held) {
			t.Errorf("with %d overruns it is %s (%q)", len(overruns), status.State, status.Hold)
		}
	}
}

func TestARerunThatHasOnlySomeOfItsChargesAddsNothingToWhatWasGiven(t *testing.T) {
	k, order := unfedRerun()
	firstPart := bytes.Repeat(codec.AppendList(codec.AppendBool(nil, false), []uint32{1}), 4096)
	k.Apply(kernel.NewEntry(nil).Inherit(order.ID, 0, firstPart), false)
	answer, _ := (&query{GivenTo: []ident.Enrollment{1}}).read(k.Job(order.ID), jobstatus.Of)
	var given granted
	if len(answer.Grants[1]) == 0 || answer.fill(&given) || given.Grants != nil {
		t.Errorf("of the %d groups that it has, it gave %v", len(answer.Grants[1]), given.Grants)
	}
}
