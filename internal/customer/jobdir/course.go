package jobdir

import (
	"errors"
	"iter"
	"os"
	"slices"

	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// Offered reports whether a cluster was ever asked to open the job. Until then nobody can have read any of it.
func (j *Job) Offered() bool { return len(j.Manifests()) > 0 }

// Settled reports whether Submit had nothing left to do when it last ran.
func (j *Job) Settled() bool { return j.Course().Settled }

// FreshBudget reports whether the job was made to send its documents even if they were sent before.
func (j *Job) FreshBudget() bool { return j.record.FreshBudget }

// Name is the one that the job was made with.
func (j *Job) Name() string { return j.record.Name }

// Retire keeps FindUnsubmitted from taking up a job that has ended.
func (j *Job) Retire() error {
	if j.Settled() {
		return nil
	}
	return j.locked(j.Settle)
}

// Discard removes the folder of a job that was never offered, so that it never will be.
func (j *Job) Discard() error {
	unlock, err := j.Lock()
	if err != nil {
		return err
	}
	if j.Offered() {
		err = api.Errorf(api.Conflict, "%s has just been submitted", j)
	} else {
		err = os.Remove(j.Path(RecordFile))
	}
	unlock()
	if err != nil { // Windows removes no file that is locked.
		return err
	}
	return os.RemoveAll(j.dir)
}

// IDs yields the ID of every document that was sealed, and stops after an error.
func (j Contents) IDs() iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for g, err := range j.Groups() {
			if err != nil {
				yield("", err)
				return
			} else if slices.ContainsFunc(g.IDs, func(id string) bool { return !yield(id, nil) }) {
				return
			}
		}
	}
}

// A Course is how far a job's submission has come.
type Course struct {
	// Incarnation is the cluster's when the job was first offered to it. No other cluster, and no restored copy
	// of this one, is offered the same secret, since that would open a second budget for the same keys.
	Incarnation ident.Hash `json:"incarnation,omitzero"`
	// Manifests are the hashes of those offered to the cluster. Only a folder of the first version may have several.
	Manifests []ident.Hash `json:"manifests,omitempty"`
	// Cut is the cluster's choice of slices, which is saved before anything is sealed.
	Cut job.Cut `json:"cut,omitempty"`
	// Account stands for the customer and the cluster that it was offered to, and Opened tells that they took it.
	Account ident.Hash `json:"account,omitzero"`
	Opened  bool       `json:"opened,omitempty"`
	// Settled tells that the job was uploaded in full, or was turned away. It only spares a search the asking.
	Settled bool `json:"settled,omitempty"`
	// Kept counts the groups that are never sent, and Rolled tells that the job has a roll. Without those files the folder is not whole.
	Kept   int  `json:"kept_groups,omitempty"`
	Rolled bool `json:"rolled,omitempty"`
	// HasReading tells the same of the note of how its input was read.
	HasReading bool `json:"has_reading,omitempty"`
}

// Manifests returns the hash of each manifest that was offered for the job. An honest cluster runs one of them.
func (j *Job) Manifests() []ident.Hash {
	return j.Course().Manifests
}

// Course returns a copy, as of the last time that this process held the lock or opened the folder.
func (j *Job) Course() Course {
	j.mu.Lock()
	defer j.mu.Unlock()
	course := j.course
	course.Manifests = slices.Clone(course.Manifests)
	return course
}

func (j *Job) setCourse(course Course) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.course = course
}

// Update changes the job's course, and saves it. The folder must be locked.
func (j *Job) Update(change func(*Course)) error {
	course := j.Course()
	change(&course)
	return j.Save(course)
}

// ErrOfferedBefore refuses a secret that may have had a budget already.
var ErrOfferedBefore = api.Errorf(api.Conflict, "the job was offered to another cluster, or to this one before it was restored from a backup, "+
	"and running it here could let an owner read past its cap")

// CheckOfferable says why an incarnation of a cluster may not be asked to open the job.
func (j Packer) CheckOfferable(incarnation ident.Hash) error {
	if offered := j.Course().Incarnation; offered != (ident.Hash{}) && offered != incarnation {
		return ErrOfferedBefore
	}
	return j.checkSealable()
}

// Settle records that there is nothing left to resume, and frees the spool.
func (j *Job) Settle() error {
	err := j.Update(func(course *Course) { course.Settled = true })
	for _, name := range []string{SpoolDir, listFile} {
		err = errors.Join(err, os.RemoveAll(j.Path(name)))
	}
	return err
}

// NoteOffer comes before the manifest leaves the machine. The folder must be locked.
func (j *Job) NoteOffer(incarnation, manifest ident.Hash) error {
	course := j.Course()
	course.Incarnation = incarnation
	if !slices.Contains(course.Manifests, manifest) {
		course.Manifests = append(course.Manifests, manifest)
	}
	return j.Save(course)
}
