package directory

import (
	"capline/internal/proto/ident"
)

// Whoever had the cluster's secret could read every token in a call, and make more. So a token counts only under the secret
// that it was set under. Owners' invitations are the exception: machines keep theirs, and must enroll again with no help.

// Rotate ends the tokens from before the cluster's latest secret, and gives some of those accounts new ones.
type Rotate struct {
	Rotations uint32     `json:"rotations"`
	Tokens    []NewToken `json:"tokens,omitempty"`
}

// A NewToken is for the account whose first token had a hash.
type NewToken struct {
	First ident.Hash `json:"first"`
	Hash  ident.Hash `json:"hash"`
}

// A Stale account has a token from an earlier secret, and may have a new one.
type Stale struct {
	Role     Role
	Name     string
	Standing Standing
	First    ident.Hash
}

// StaleAfter lists the accounts that so many rotations leave with no token. Placers come first, since no call arrives without them.
func (s *issuer) StaleAfter(rotations uint32) (stale []Stale) {
	for _, role := range []Role{Placer, Operator, Customer} {
		for i := range s.accounts[role] {
			if a := &s.accounts[role][i]; a.awaitsToken(rotations) {
				stale = append(stale, Stale{role, a.Name, a.Standing, a.first()})
			}
		}
	}
	return stale
}

func (a *Account) awaitsToken(rotations uint32) bool {
	return a.Rotations < rotations && !a.Vacant() && !a.Standing.final() && !a.Unclaimed()
}

func (s *issuer) rotate(c *Rotate) Outcome {
	if s.Inheriting {
		return refuse(ErrConflict, "the directory has yet to learn which tokens are from the present secret")
	}
	if c.Rotations > s.Rotated {
		s.Rotated, s.Reissuing = c.Rotations, s.nextPressingVersion()
	}
	for _, token := range c.Tokens {
		ref := s.byHash[token.First]
		if ref.role != Owner && c.Rotations == s.Rotated && s.account(ref.role, ref.id).awaitsToken(s.Rotated) {
			s.setToken(ref, token.Hash, s.nextVersion())
		}
	}
	return Outcome{Version: s.Reissuing}
}
