package client

import (
	"context"
	"iter"
	"os"

	"capline/internal/proto/api"
)

// Offered reports whether a cluster was ever asked to open the job. Until then nobody can have read any of it.
func (j *Job) Offered() bool { return len(j.Manifests()) > 0 }

// Settled reports whether Submit had nothing left to do when it last ran.
func (j *Job) Settled() bool { return j.courseSoFar().Settled }

// FreshBudget reports whether the job was made to send its documents even if they were sent before.
func (j *Job) FreshBudget() bool { return j.record.FreshBudget }

// Name is the one that the job was made with.
func (j *Job) Name() string { return j.record.Name }

// Retire keeps FindUnsubmitted from taking up a job that has ended, for Capline's own tools.
func (j *Job) Retire() error {
	if j.Settled() {
		return nil
	}
	return j.locked(j.settle)
}

func (j *Job) locked(work func() error) error {
	unlock, err := j.lock()
	if err != nil {
		return err
	}
	defer unlock()
	return work()
}

// Discard removes the folder of a job that was never offered, so that it never will be.
func (j *Job) Discard() error {
	unlock, err := j.lock()
	if err != nil {
		return err
	}
	if j.Offered() {
		err = api.Errorf(Conflict, "%s has just been submitted", j)
	} else {
		err = os.Remove(j.path(recordFile))
	}
	if unlock(); err != nil { // Windows removes no file that is locked.
		return err
	}
	return os.RemoveAll(j.dir)
}

// IDs yields the ID of every document that was sealed, and stops after an error.
func (j *Job) IDs() iter.Seq2[string, error] {
	return flatten(context.Background(), func(yield func([]string, error) bool) {
		for g, err := range j.groups() {
			if !yield(g.ids, err) {
				return
			}
		}
	})
}
