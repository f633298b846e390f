package directory

import "capline/internal/proto/ident"

// AdmitToken reports a token that is unknown or replaced, or whose account is suspended or revoked.
func (s *State) AdmitToken(hash ident.Hash) error {
	role, id := s.Holder(hash)
	if id == 0 {
		return errorf(ErrNoToken, "the cluster does not know this token, or has replaced it: ask its operator for a new one")
	}
	return s.Admit(role, id)
}

// LastEnding returns the last version at which a token may have stopped working.
func (s *State) LastEnding() uint64 { return min(s.Latest, max(s.Barring, s.Reissuing)) }

// JobsOf lists a shard's jobs whose customers have a standing. The list is never nil.
func (s *State) JobsOf(standing Standing, shard ident.Shard) []ident.Job {
	jobs := []ident.Job{}
	for j := range s.openJobs() {
		if j.Shard == shard && s.Account(Customer, j.Customer).Standing == standing {
			jobs = append(jobs, j.Order.ID)
		}
	}
	return jobs
}
