package directory

import (
	"iter"
	"slices"
	"sync"

	"capline/internal/kernel/roster"
	"capline/internal/proto/ident"
)

// MergedOwners are the owners that merges had made at one moment, each once however many merges made it.
// They never change, so what costs jobs times owners can be worked out without the directory's lock.
type MergedOwners struct {
	// owners are in the order of their last merges, latest first.
	owners []mergedOwner
	roster func() *roster.Roster

	// These tell the moment: the MergeLog's length and last record, and the last restore.
	merges    int
	last      *MergeRecord
	inherited uint64
}

type mergedOwner struct {
	members []ident.Enrollment
	// lastMerge is a place in the MergeLog, and version made that merge.
	lastMerge int
	version   uint64
}

// MergedOwners returns the present ones. That takes one pass over the merges, unless known, which may be nil, still has them.
func (s *mergeTable) MergedOwners(known *MergedOwners) *MergedOwners {
	m := &MergedOwners{merges: len(s.MergeLog), inherited: s.Inherited}
	if m.merges > 0 {
		m.last = &s.MergeLog[m.merges-1]
	}
	if known != nil && known.last == m.last && known.inherited == m.inherited {
		return known
	}
	taken := map[ident.Enrollment]bool{}
	for at, record := range slices.Backward(s.MergeLog) {
		if owner := s.owners.Owner(record.Enrollments[0]); !taken[owner] {
			taken[owner] = true
			m.owners = append(m.owners, mergedOwner{slices.Clone(s.owners.Members(owner)), at, record.Version})
		}
	}
	m.roster = sync.OnceValue(func() *roster.Roster {
		r := new(roster.Roster)
		for members := range m.since(0) {
			r.Merge(members)
		}
		return r
	})
	return m
}

// Roster has the owners, but not the merges that made them. Callers share it, and must not change it.
func (m *MergedOwners) Roster() *roster.Roster { return m.roster() }

// MergedSince returns the owners who have been in a merge since a job was bound. A restore loses that order, so for a job from before one it returns all.
func (m *MergedOwners) MergedSince(j *Job) map[ident.Enrollment]bool {
	owners, restored := map[ident.Enrollment]bool{}, j.Bound <= m.inherited
	for _, owner := range m.owners {
		if restored || owner.version > j.Bound {
			owners[owner.members[0]] = true
		}
	}
	return owners
}

// since yields the enrollments of each owner that has been in a merge from a number on.
func (m *MergedOwners) since(merge int) iter.Seq[[]ident.Enrollment] {
	return func(yield func([]ident.Enrollment) bool) {
		for _, owner := range m.owners {
			if owner.lastMerge < merge || !yield(owner.members) {
				return
			}
		}
	}
}
