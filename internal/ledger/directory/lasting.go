package directory

import (
	"slices"

	"capline/internal/kernel/roster"
)

// An archive takes later merges each time that it is read, and customers hold signed checkpoints over what those add.
// So it takes them in the register's order, which no restore changes. Shards have them in the MergeLog's, which
// differs if a backup had a merge that the register lacked. The header then has
// Retold, which stands for the first RetoldFor records of the MergeLog.

// Closed reports whether a restored directory has yet to read the register, or to save what it made of it.
func (s *State) Closed() bool { return s.Inheriting || s.Life > 0 && s.Registered < s.Inherited }

// RegisterMerges returns, in the register's order, the merges after a version, or all for zero.
// Unless the directory is Closed, the list only grows, and no restore changes the part that is saved.
func (s *State) RegisterMerges(after uint64) (merges []roster.Merge) {
	if after == 0 {
		merges = slices.Clone(s.Retold)
	}
	for _, record := range s.MergeLog[s.RetoldFor:] {
		if record.Version > after {
			merges = append(merges, record.Enrollments)
		}
	}
	return merges
}

// RegisterMergeCount counts all the RegisterMerges.
func (s *State) RegisterMergeCount() int { return len(s.Retold) + len(s.MergeLog) - s.RetoldFor }

// LastInheriting returns the version that a shard must have applied to know all that came before the last restore.
func (s *State) LastInheriting() uint64 { return s.Inherited }

// LastMerging returns the last version that made a merge.
func (s *State) LastMerging() uint64 {
	if len(s.MergeLog) == 0 {
		return 0
	}
	return s.MergeLog[len(s.MergeLog)-1].Version
}

// beginRetelling forgets the backup's order of merges, unless the register is lost and that is the best there is.
func (s *State) beginRetelling() {
	var kept []roster.Merge
	if s.Waived {
		kept = s.RegisterMerges(0)
	}
	s.Retold, s.RetoldFor = kept, len(s.MergeLog)
}

// retell adds to Retold those of the merges that it does not imply.
func (s *State) retell(merges []roster.Merge) {
	var told roster.Roster
	for _, merge := range slices.Concat(s.Retold, merges) {
		if !told.Implies(merge) {
			told.Merge(merge)
		}
	}
	s.Retold, s.RetoldFor = told.Merges(), len(s.MergeLog)
}
