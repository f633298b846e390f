package directory

import (
	"fmt"
	"slices"

	"capline/internal/proto/ident"
)

// FoundPlacers gives a new cluster's directory its placers' accounts.
func (s *issuer) FoundPlacers(placers []Invitee) {
	s.PlacersKnown = true
	s.forgetTouches()
	for _, placer := range placers {
		s.addAccount(Placer, Account{Name: placer.Name, Hash: placer.Hash})
	}
}

// AdoptPlacers makes accounts, once, of the tokens that releases up to 73d01d6 kept outside the directory.
// A token that has an account already, from the register, gains no right by it.
type AdoptPlacers struct {
	Accepted  []ident.Hash `json:"accepted"`
	Withdrawn []ident.Hash `json:"withdrawn,omitempty"`
}

// KnowsPlacers reports whether the directory has no need of AdoptPlacers.
func (s *issuer) KnowsPlacers() bool { return s.PlacersKnown }

func (s *issuer) adoptPlacers(c *AdoptPlacers) Outcome {
	if s.PlacersKnown || s.Inheriting {
		return Outcome{}
	}
	s.PlacersKnown, s.Barring = true, s.nextPressingVersion()
	for _, hash := range slices.Concat(c.Accepted, c.Withdrawn) {
		if _, known := s.byHash[hash]; !known {
			s.addAccount(Placer, Account{Name: fmt.Sprintf("token-%.8s", hash), Hash: hash, Made: s.Barring})
		}
	}
	for _, hash := range c.Withdrawn {
		if role, id := s.Holder(hash); role == Placer {
			a := s.account(Placer, id)
			a.Standing, a.Changed = Revoked, s.Barring
		}
	}
	return Outcome{Version: s.Barring}
}

// PlacerTokens returns the hashes of the active placers' tokens, and a version that rises with each change to them and each restore.
// That is zero until it KnowsPlacers. A directory that is Closed may have only the backup's.
func (s *issuer) PlacerTokens() (version uint64, tokens []ident.Hash) {
	if !s.PlacersKnown {
		return 0, nil
	}
	version = s.Inherited
	for _, a := range s.accounts[Placer] {
		version = max(version, a.Made, a.Changed, a.Reissued)
		if a.Standing == Active && s.hasPresentToken(Placer, &a) {
			tokens = append(tokens, a.Hash)
		}
	}
	return version + 1, tokens
}
