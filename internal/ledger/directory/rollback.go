package directory

// IsRolledBack reports whether a machine or a shard has proved that the cluster lost what it had confirmed. Only a restore ends that.
func (s *incarnation) IsRolledBack() bool { return s.RolledBack > 0 }

// noteRollback stops the cluster. Any job may have been read, or run again, in the history that was lost, whatever its record says.
// Each one's provenance says so from now on, and goes into the register, so that a restore from an earlier backup learns it too.
func (s *doubts) noteRollback() Outcome {
	if s.IsRolledBack() {
		return Outcome{Version: s.RolledBack}
	}
	s.RolledBack = s.nextPressingVersion()
	s.Noting = s.RolledBack
	for j := range s.AllJobs() {
		j.RunsForgotten, j.ReadsForgotten, j.Noted = true, true, s.Noting
	}
	return Outcome{Version: s.RolledBack}
}

// confront makes that comparison in the log, since a leader's own state may be out of date. A shard hears only of committed
// versions, so each comes before this command in any log that has lost nothing.
func (s *doubts) confront(p Progress) Outcome {
	if s.Lacks(p) {
		return s.noteRollback()
	}
	return Outcome{}
}
