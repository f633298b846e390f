package directory

import (
	"slices"

	"capline/internal/kernel/roster"
)

// An archive takes later merges each time that it is read, and customers hold signed checkpoints over what those add.
// So it takes them in the lasting order, which no restore changes. Shards have them in the MergeLog's, which
// differs if a backup had a merge that the store lacked. The header then has
// Retold, which stands for the first RetoldFor records of the MergeLog.

// RegisterMerges returns, in the lasting order, the merges after a version, or all for zero.
// Unless the directory is Closed, the list only grows, and no restore changes the part that is saved.
func (s *mergeTable) RegisterMerges(after uint64) (merges []roster.Merge) {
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
func (s *mergeTable) RegisterMergeCount() int { return len(s.Retold) + len(s.MergeLog) - s.RetoldFor }

// LastMerging returns the last version that made a merge.
func (s *mergeTable) LastMerging() uint64 {
	if len(s.MergeLog) == 0 {
		return 0
	}
	return s.MergeLog[len(s.MergeLog)-1].Version
}

// beginRetelling forgets the backup's order of merges, unless the earlier history is lost and that is the best there is.
func (s *mergeTable) beginRetelling() {
	var kept []roster.Merge
	if s.Waived {
		kept = s.RegisterMerges(0)
	}
	s.Retold, s.RetoldFor = kept, len(s.MergeLog)
}

// retell adds to Retold those of the merges that it does not imply.
func (s *mergeTable) retell(merges []roster.Merge) {
	var told roster.Roster
	for _, merge := range slices.Concat(s.Retold, merges) {
		if !told.Implies(merge) {
			told.Merge(merge)
		}
	}
	s.Retold, s.RetoldFor = told.Merges(), len(s.MergeLog)
}
