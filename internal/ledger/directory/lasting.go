package directory

import (
	"slices"
	"sort"

	"capline/internal/kernel/roster"
)

// An archive takes later merges each time that it is read, and customers hold signed checkpoints over what those add.
// So it takes only the merges that the register has, and in the register's order. Shards cannot wait for that, and after
// a restore they are in another order if the backup had a merge that the register lacked. The header then has
// Retold, which stands for the first RetoldFor records of the MergeLog.

// Closed reports whether a restored directory has yet to read the register, or to save what it made of it.
func (s *State) Closed() bool { return s.Inheriting || s.Life > 0 && s.Registered < s.Inherited }

// mergesBetween returns, in the register's order, the merges after one version, or all for zero, up to another.
func (s *State) mergesBetween(after, upTo uint64) (merges []roster.Merge) {
	if after == 0 {
		merges = slices.Clone(s.Retold)
	}
	for _, record := range s.MergeLog[s.RetoldFor:] {
		if record.Version > after && record.Version <= upTo {
			merges = append(merges, record.Enrollments)
		}
	}
	return merges
}

// LastingMerges returns the merges that no restore can lose or put in another order, unless the directory is Closed.
func (s *State) LastingMerges() []roster.Merge { return s.mergesBetween(0, s.Registered) }

// LastingMergeCount counts the LastingMerges.
func (s *State) LastingMergeCount() int {
	later := s.MergeLog[s.RetoldFor:]
	return len(s.Retold) + sort.Search(len(later), func(i int) bool { return later[i].Version > s.Registered })
}

// beginLife forgets the backup's order of merges, unless the register is lost and that is the best there is.
func (s *State) beginLife(life uint32) {
	var kept []roster.Merge
	if s.Waived {
		kept = s.LastingMerges()
	}
	s.Life, s.Retold, s.RetoldFor = life, kept, len(s.MergeLog)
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
