package directory

import (
	"slices"

	"capline/internal/kernel/roster"
	"capline/internal/proto/ident"
)

// Seen reports whether an enrollment's owner is among those that Census counts as seen.
func (s *State) Seen(e ident.Enrollment) bool {
	return slices.ContainsFunc(s.owners.Members(e), func(member ident.Enrollment) bool {
		account := s.account(Owner, uint32(member))
		return account != nil && account.Standing == Active && account.Presence >= roster.Seen
	})
}
