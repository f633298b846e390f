package directory

import "capline/internal/base/words"

// checkUnlike refuses a new name that looks like another, since one person would then get two accounts and two caps.
func (s *issuer) checkUnlike(c *Invite) error {
	fresh, claimable := map[string]string{}, s.claimable(c.Role)
	var suspect bool
	for _, invitee := range c.Invitees {
		folded := words.Fold(invitee.Name)
		if s.byName[c.Role][invitee.Name] != 0 && claimable[folded] == 0 {
			continue
		}
		if other, found := fresh[folded]; found {
			return errorf(ErrInvalid, "the names %q and %q differ only in case or spacing: give one of them, or tell them apart", other, invitee.Name)
		}
		fresh[folded], suspect = invitee.Name, suspect || s.foldedNames(c.Role)[folded]
	}
	if !suspect {
		return nil
	}
	for i := range s.accounts[c.Role] {
		taken := s.accounts[c.Role][i].Name
		if name, found := fresh[words.Fold(taken)]; found && claimable[words.Fold(taken)] == 0 {
			return errorf(ErrConflict, "the name %q differs only in case or spacing from the %s %q: if it is someone else, choose a name that tells them apart", name, c.Role, taken)
		}
	}
	return nil
}

// foldedNames has those of all of a role's accounts. It is made when an invitation first needs it.
func (s *issuer) foldedNames(role Role) map[string]bool {
	if s.folded[role] == nil {
		s.folded[role] = make(map[string]bool, len(s.accounts[role]))
		for i := range s.accounts[role] {
			s.folded[role][words.Fold(s.accounts[role][i].Name)] = true
		}
	}
	return s.folded[role]
}
