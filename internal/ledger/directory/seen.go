package directory

import (
	"slices"

	"capline/internal/kernel/roster"
	"capline/internal/proto/ident"
)

// Seen reports whether an enrollment's owner is among those that Census counts as seen.
func (s *mergeTable) Seen(e ident.Enrollment) bool { return s.isAtLeast(e, roster.Seen) }

// Reachable reports whether Census counts an owner as that.
func (s *mergeTable) Reachable(e ident.Enrollment) bool { return s.isAtLeast(e, roster.Reachable) }

func (s *mergeTable) isAtLeast(e ident.Enrollment, presence roster.Presence) bool {
	return slices.ContainsFunc(s.owners.Members(e), func(member ident.Enrollment) bool {
		account := s.account(Owner, uint32(member))
		return account != nil && account.Standing == Active && account.Presence >= presence
	})
}

// SeenSuspended counts the owners whom Census leaves out only because they are suspended.
func (s *mergeTable) SeenSuspended() int {
	owners := map[ident.Enrollment]bool{}
	for i := range s.accounts[Owner] {
		if a, e := &s.accounts[Owner][i], ident.Enrollment(i+1); a.Standing == Suspended && a.Presence >= roster.Seen && !s.Seen(e) {
			owners[s.owners.Owner(e)] = true
		}
	}
	return len(owners)
}

// LastCensusChange returns the last version that may have changed who is seen or reachable.
func (s *mergeTable) LastCensusChange() uint64 { return max(s.Attending, s.Barring, s.LastMerging()) }
