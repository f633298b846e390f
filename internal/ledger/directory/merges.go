package directory

import (
	"slices"

	"capline/internal/kernel/roster"
	"capline/internal/proto/ident"
)

// A MergeRecord is a merge and the version that made it.
type MergeRecord struct {
	Enrollments roster.Merge `json:"enrollments"`
	Version     uint64       `json:"version"`
}

// Merge declares the named enrollments, as of version Seen, to be one owner.
type Merge struct {
	Seen  uint64   `json:"seen"`
	Names []string `json:"names"`
	// Dated has it count the tags that were held when each job ended. Earlier releases' commands lack it.
	Dated bool `json:"dated,omitempty"`
}

// Resolve numbers the enrollments of a merge, in order.
func (s *State) Resolve(c Merge) (roster.Merge, error) {
	ids, err := s.Find(Owner, c.Names, c.Seen)
	if err != nil {
		return nil, err
	}
	slices.Sort(ids)
	if ids = slices.Compact(ids); len(ids) < 2 {
		return nil, errorf(ErrInvalid, "a merge needs the names of at least two different enrollments")
	}
	return convert[ident.Enrollment](ids), nil
}

func (s *State) merge(c *Merge) Outcome {
	merge, err := s.Resolve(*c)
	if err != nil {
		return Outcome{Err: err}
	}
	if s.unite(merge) {
		if c.Dated {
			s.setCleared(merge, s.Cleared(s.Union(merge)))
		}
		return Outcome{Version: s.Latest}
	}
	// They are one owner already, and that is in force once the last merge that formed it is.
	var version uint64
	owner := s.owners.Owner(merge[0])
	for _, record := range s.MergeLog {
		if s.owners.Owner(record.Enrollments[0]) == owner {
			version = record.Version
		}
	}
	return Outcome{Version: version}
}

// unite records a merge, unless its enrollments are one owner already.
func (s *State) unite(merge roster.Merge) (recorded bool) {
	if s.owners.Implies(merge) {
		return false
	}
	s.owners.Merge(merge)
	s.MergeTags.Set(merge, s.CommonTags(s.owners.Members(merge[0])))
	s.MergeLog = append(s.MergeLog, MergeRecord{merge, s.nextPressingVersion()})
	return true
}

func (s *State) ownersMergedAfter(version uint64) map[ident.Enrollment]bool {
	owners := map[ident.Enrollment]bool{}
	for i := len(s.MergeLog) - 1; i >= 0 && s.MergeLog[i].Version > version; i-- {
		owners[s.owners.Owner(s.MergeLog[i].Enrollments[0])] = true
	}
	return owners
}

// Merges returns every merge so far, in order. They never change.
func (s *State) Merges() []roster.Merge { return s.owners.Merges() }

// MergeRecords is Merges with their versions.
func (s *State) MergeRecords() []MergeRecord { return slices.Clip(s.MergeLog) }

// OwnerOf returns the lowest enrollment that is one owner with e.
func (s *State) OwnerOf(e ident.Enrollment) ident.Enrollment { return s.owners.Owner(e) }

// Union returns, in order, the enrollments that are or would be one owner after the merge.
func (s *State) Union(merge roster.Merge) []ident.Enrollment { return s.owners.Union(merge) }
