package customer

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"capline/client"
	"capline/internal/customer/audit"
	"capline/internal/lab/drill/check"
	"capline/internal/lab/drill/scenario"
	"capline/internal/proto/ident"
)

// NoteCharges reads the transcript after a closure has begun. Without it the closure is judged by requests' times alone.
func (j *Job) NoteCharges(ctx context.Context, closure check.Closure) (noted bool) {
	if !j.View().Open() {
		return false
	}
	fetched, err := j.client.Transcript(ctx, j.ID())
	if err != nil {
		return false
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.charged == nil {
		j.charged = map[int64]client.Transcript{}
	}
	j.charged[closure.Since] = fetched
	return true
}

func (j *Job) addCharges(places map[ident.Enrollment]uint32, evidence *check.Case) (err error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	evidence.Closures = slices.Clone(evidence.Closures)
	for i, closure := range evidence.Closures {
		if fetched, noted := j.charged[closure.Since]; noted && closure.Enrollments != nil && err == nil {
			evidence.Closures[i].Charged, err = j.chargesIn(fetched, places)
		}
	}
	return err
}

// Testify makes the last pass over the job, and adds what its customer knows to the evidence.
// places gives each enrollment's place in the cast.
func (j *Job) Testify(ctx context.Context, places map[ident.Enrollment]uint32, evidence *check.Case) error {
	evidence.Slices = j.Slices()
	if err := j.addCharges(places, evidence); err != nil {
		return err
	}
	if seen := j.View().EndSeen; seen != 0 {
		evidence.Closures = append(evidence.Closures, check.Closure{Since: seen, Cause: "the job was shown to have ended"})
	}
	err := j.lastPass(ctx, places, evidence)
	evidence.Ending = j.View().Ending(places)
	return err
}

func (j *Job) lastPass(ctx context.Context, places map[ident.Enrollment]uint32, evidence *check.Case) (err error) {
	if state := j.View().State; state == scenario.Unsubmitted || state == scenario.Refused {
		return nil
	}
	if err := j.Refresh(ctx); err != nil {
		return err
	}
	if j.View().Unserved {
		evidence.Transcript = nil
		return nil
	}
	var reading errgroup.Group
	reading.Go(func() error { return j.ReadAll(ctx) })
	evidence.Transcript, err = j.Transcript(ctx, places)
	err = errors.Join(err, reading.Wait())
	if view := j.View(); err == nil && view.Status.State.Ended() && view.Ready == 0 { // ReadAll has waited for the archive.
		err = j.Refresh(ctx)
	}
	return err
}

// ReadySeconds runs from the submit until all results could be read. It is zero for a job that has not ended.
func (v View) ReadySeconds() float64 { return time.Duration(max(0, v.Ready-v.Submitted)).Seconds() }

// Ending is what the customer was told.
func (v View) Ending(places map[ident.Enrollment]uint32) check.Ending {
	ending := check.Ending{State: client.State(v.State), Reason: v.Status.Reason, Opened: v.Opened, Uploaded: v.Uploaded, HeldUntil: v.HeldUntil}
	if v.State != scenario.Running && v.State != scenario.Unsubmitted {
		ending.Seconds = time.Duration(v.Since - v.Submitted).Seconds()
	}
	if !v.Open() {
		ending.Ended = v.Since
	}
	for _, overrun := range v.Status.Overruns {
		var members []uint32
		for _, enrollment := range overrun.Enrollments {
			if place, ours := places[enrollment]; ours {
				members = append(members, place)
			}
		}
		ending.Overruns = append(ending.Overruns, members)
	}
	return ending
}

// Audit runs the customer's own audit of the job.
func (j *Job) Audit(ctx context.Context) (*audit.Report, error) {
	began := time.Now()
	report, _, err := audit.Job(ctx, j.client, audit.Known{Job: j.ID(), Manifests: j.reader.job.Manifests()})
	j.Auditing = time.Since(began)
	return report, err
}
