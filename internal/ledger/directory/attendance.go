package directory

import (
	"cmp"
	"slices"
	"sort"

	"capline/internal/proto/ident"
)

// An attendance is one change of an enrollment's presence. The state keeps them in order, so that a shard's
// update costs what changed and not the size of the fleet.
type attendance struct {
	version    uint64
	enrollment ident.Enrollment
}

func (s *State) noteAttendance(e ident.Enrollment) {
	if len(s.attendances) >= 2*len(s.accounts[Owner]) {
		s.attendances = slices.DeleteFunc(s.attendances, s.superseded)
	}
	s.attendances = append(s.attendances, attendance{s.Attending, e})
}

func (s *State) superseded(a attendance) bool {
	return s.account(Owner, uint32(a.enrollment)).Attended != a.version
}

// attendedAfter lists, in order, the enrollments whose presence changed after a version.
func (s *State) attendedAfter(version uint64) (changed []ident.Enrollment) {
	first := sort.Search(len(s.attendances), func(i int) bool { return s.attendances[i].version > version })
	for _, a := range s.attendances[first:] {
		if !s.superseded(a) {
			changed = append(changed, a.enrollment)
		}
	}
	slices.Sort(changed)
	return changed
}

func (s *State) indexAttendances() {
	for i := range s.accounts[Owner] {
		if version := s.accounts[Owner][i].Attended; version > 0 {
			s.attendances = append(s.attendances, attendance{version, ident.Enrollment(i + 1)})
		}
	}
	slices.SortFunc(s.attendances, func(a, b attendance) int { return cmp.Compare(a.version, b.version) })
}
