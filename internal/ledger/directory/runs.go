package directory

import (
	"cmp"
	"slices"

	"capline/internal/proto/ident"
)

// Runs returns the job that uploaded an input and then its reruns, in order. Deleted ones are among them,
// and so is one that waits for the register.
func (s *jobTable) Runs(input ident.Job) (runs []Job) {
	if j := s.job(input); j != nil {
		runs = append(runs, *j)
	}
	for _, at := range s.reruns[input] {
		runs = append(runs, s.Bindings[at])
	}
	for _, j := range s.Unsaved {
		if j.Order.Rerun != nil && j.Order.Rerun.Input == input {
			runs = append(runs, j)
		}
	}
	slices.SortStableFunc(runs, func(a, b Job) int { return cmp.Compare(a.Order.EarlierRuns(), b.Order.EarlierRuns()) })
	return runs
}

// KnowsEveryRun reports whether Runs is the whole of an input's history. It is not after a restore from a register that
// had been lost, nor if two incarnations of the cluster ran side by side and each followed the same run.
func (s *jobTable) KnowsEveryRun(input ident.Job) bool {
	runs := s.Runs(input)
	for i := range runs {
		if runs[i].Order.EarlierRuns() != uint32(i) || s.provenance(&runs[i]).RunsForgotten {
			return false
		}
	}
	return len(runs) > 0
}

// A Provenance is what restores have cost the record of a job. The register keeps it, so a later restore cannot hide that.
type Provenance struct {
	// RunsForgotten is set if the job's documents may have had runs that the directory does not know.
	RunsForgotten bool `json:"runs_forgotten,omitempty"`
	// EndUnconfirmed is set if the job may have run on after the end that its record shows.
	EndUnconfirmed bool `json:"end_unconfirmed,omitempty"`
	// Owners, unless it is zero, is the highest number in the job's record that surely still means the same owner.
	Owners uint32 `json:"owners,omitempty"`
	// ReadsForgotten is set if a rollback may have lost reads of the job, so that it never counts as unread.
	ReadsForgotten bool `json:"reads_forgotten,omitempty"`
	// Credited is what the owners' results have of the job already, from another copy. It is never changed in place.
	Credited *Credit `json:"credited,omitempty"`
}

// provenance adds what the last restore implies to what a job has from those before.
func (s *jobTable) provenance(j *Job) Provenance {
	return Provenance{j.RunsForgotten || j.Bound > 0 && j.Bound <= s.LastWaived, j.EndUnconfirmed, s.ownersKnownTo(j), j.ReadsForgotten, j.Credited}
}

// CheckUnneeded reports why a job cannot be deleted yet: a rerun has its documents, or some of its results, from it.
func (s *jobTable) CheckUnneeded(j *Job) error {
	for _, run := range s.Runs(j.Order.Input()) {
		if rerun := run.Order.Rerun; rerun != nil && !run.Place.Gone() && (rerun.Input == j.Order.ID || rerun.Completes == j.Order.ID) {
			return errorf(ErrConflict, "the rerun %s needs job %s: delete the reruns first, or add --with-reruns", run.Order.WholeID(), j.Order.WholeID())
		}
	}
	return nil
}
