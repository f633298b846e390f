package directory

import (
	"fmt"

	"capline/internal/proto/ident"
)

// Rehearse makes a restarted directory a rehearsal's, with one more operator. It never learns the real placers' addresses or accounts.
func (s *State) Rehearse(operator ident.Hash) {
	s.Rehearsal, s.Placement.AddedPlacers = true, nil
	s.addAccount(Operator, Account{Name: fmt.Sprintf("rehearsal-%.8s", operator), Hash: operator, Made: s.nextVersion()})
}

// spareRealJobs keeps a rehearsal's callers from changing what the real cluster answers for. A rerun would show owners real
// documents at no charge there. After a deletion the customer's command destroys its own copy of the job's secret.
func (s *State) spareRealJobs(c Command) error {
	isReal := func(id ident.Job) bool {
		j := s.job(id)
		return s.Rehearsal && j != nil && j.Bound <= s.Inherited
	}
	if c.Delete != nil && isReal(c.Delete.Job) || c.Bind != nil && isReal(c.Bind.Order.Input()) {
		return errorf(ErrRefused, "this cluster only rehearses a restore, so it neither runs nor deletes the real cluster's documents")
	}
	return nil
}
