package directory

import (
	"fmt"

	"capline/internal/kernel/roster"
	"capline/internal/proto/ident"
)

// Rehearse makes a restarted directory a rehearsal's, with one more operator. It never learns the real placers' addresses or accounts.
func (s *State) Rehearse(operator ident.Hash) {
	s.Rehearsal, s.Placement.AddedPlacers = true, nil
	s.addAccount(Operator, Account{Name: fmt.Sprintf("rehearsal-%.8s", operator), Hash: operator, Made: s.nextVersion()})
}

// forgetRealFleet keeps a rehearsal's jobs from waiting for owners whose machines can never reach it.
func (s *State) forgetRealFleet() {
	for i := range s.accounts[Owner] {
		s.attend(ident.Enrollment(i+1), roster.Absent, 0)
	}
}

// CheckAuditable refuses the proof and the checkpoint of a real job that only a rehearsal has ended. The job may still be running
// under that seed, and the real cluster's key would sign an end that it never had. Nor may it sign a merge that only a rehearsal made.
func (s *State) CheckAuditable(j *Job) error {
	if s.IsReal(j) && (j.Place == Live || j.Dropped > s.Inherited) {
		return errorf(ErrRefused, "this cluster only rehearses a restore, and job %s may still be running in the real one: audit it there", j.Order.ID)
	}
	if s.IsReal(j) && s.LastMerging() > s.Inherited {
		return errorf(ErrRefused, "this cluster only rehearses a restore, and has made a merge that the real record of job %s lacks: audit it there", j.Order.ID)
	}
	return nil
}

// IsReal reports a job that a rehearsal has from the real cluster.
func (s *State) IsReal(j *Job) bool { return s.Rehearsal && j != nil && j.Bound <= s.Inherited }

// IsRehearsed reports a job that only a rehearsal can have.
func (s *State) IsRehearsed(id ident.Job) bool { return s.Rehearsal && !s.IsReal(s.job(id)) }

// spareRealJobs keeps a rehearsal's callers from changing what the real cluster answers for. A rerun would show owners real
// documents at no charge there. After a deletion the customer's command destroys its own copy of the job's secret.
func (s *State) spareRealJobs(c Command) error {
	if c.Delete != nil && s.IsReal(s.job(c.Delete.Job)) || c.Bind != nil && s.IsReal(s.job(c.Bind.Order.Input())) {
		return errorf(ErrRefused, "this cluster only rehearses a restore, so it neither runs nor deletes the real cluster's documents")
	}
	return nil
}
