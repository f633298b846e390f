package directory

import (
	"capline/internal/base/words"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// An issuer makes accounts, and replaces their tokens.
type issuer struct {
	issuerUses

	// PlacersKnown tells that every placer has an account: see placer_accounts.go.
	PlacersKnown bool
}

// Invite makes accounts. A name is never used twice in a role, so a replay cannot bring a revoked account back.
type Invite struct {
	Role     Role      `json:"role"`
	Invitees []Invitee `json:"invitees"`
	// Unlike refuses names that only look different, which logs of release 59ac79b and earlier took.
	Unlike bool `json:"unlike,omitempty"`
	// Numbers are those that owners may get. Earlier releases' commands lack them.
	Numbers *Numbers `json:"numbers,omitempty"`
	// FiledAs has the spelling that some of the names had before a restore lost them.
	FiledAs map[string]string `json:"filed_as,omitempty"`
	// Tags are those that owners are made with.
	Tags job.Tags `json:"tags,omitempty"`
}

// An Invitee is a name and the hash of its token.
type Invitee struct {
	Name string     `json:"name"`
	Hash ident.Hash `json:"hash"`
}

func (s *issuer) invite(c *Invite) Outcome {
	if err := s.checkInvite(c); err != nil {
		return Outcome{Err: err}
	}
	ids, claimable := make([]uint32, len(c.Invitees)), s.claimable(c.Role)
	for i, invitee := range c.Invitees {
		if id := claimable[words.Fold(invitee.Name)]; id != 0 {
			s.claim(id, invitee)
		}
		ids[i] = s.byName[c.Role][invitee.Name]
		if ids[i] == 0 {
			s.skipNumbers(c.after())
			account := Account{Name: invitee.Name, Hash: invitee.Hash, Made: s.nextVersion(), Rotations: s.Rotated, Invited: c.FiledAs[invitee.Name]}
			if s.Begun {
				account.Named = account.Made
			}
			ids[i] = s.addAccount(c.Role, account)
		}
	}
	return Outcome{IDs: ids}
}

// Unmade returns the names to which an Invite would give their tokens, or why it would be refused.
// Unlike NewNames it has those of the customers who wait to be claimed.
func (s *issuer) Unmade(c *Invite) (names []string, _ error) {
	for _, invitee := range c.Invitees {
		if _, made := s.byHash[invitee.Hash]; !made {
			names = append(names, invitee.Name)
		}
	}
	return names, s.checkInvite(c)
}

// NewNames returns the names that an Invite would make accounts for, or why it would be refused.
func (s *issuer) NewNames(c *Invite) (names []string, _ error) {
	for _, invitee := range c.Invitees {
		if s.byName[c.Role][invitee.Name] == 0 {
			names = append(names, invitee.Name)
		}
	}
	return names, s.checkInvite(c)
}

func (s *issuer) checkInvite(c *Invite) error {
	if c.Role >= roleCount {
		return errorf(ErrInvalid, "there is no such role")
	}
	names, hashes := map[string]bool{}, map[ident.Hash]bool{}
	total, claimable := max(len(s.accounts[c.Role]), int(c.after())), s.claimable(c.Role)
	for _, invitee := range c.Invitees {
		if err := CheckName(invitee.Name); err != nil {
			return err
		}
		id := s.byName[c.Role][invitee.Name]
		if claimable[words.Fold(invitee.Name)] != 0 {
			id = 0
		}
		holder, taken := s.byHash[invitee.Hash]
		switch {
		case names[invitee.Name]:
			return errorf(ErrInvalid, "the name %q is given twice", invitee.Name)
		case id != 0 && holder != (accountRef{c.Role, id}) && c.Role == Owner:
			return errorf(ErrConflict, "the owner name %q is taken: `capline owners reissue` replaces an invitation that was lost unused. Otherwise choose another, and if it is for the same owner, merge the two before you pass the invitation on", invitee.Name)
		case id != 0 && holder != (accountRef{c.Role, id}):
			return errorf(ErrConflict, "the %s name %q is taken: choose another", c.Role, invitee.Name)
		case id == 0 && (taken || hashes[invitee.Hash]):
			return errorf(ErrConflict, "the token for %q is already another account's", invitee.Name)
		case id == 0:
			total++
		}
		names[invitee.Name], hashes[invitee.Hash] = true, true
	}
	if c.Unlike {
		if err := s.checkUnlike(c); err != nil {
			return err
		}
	}
	if total > int(ident.MaxEnrollment) {
		return errorf(ErrInvalid, "a cluster has at most %d %ss", ident.MaxEnrollment, c.Role)
	}
	if c.Numbers != nil && total > int(c.Numbers.UpTo) {
		return ErrOutOfNumbers
	}
	return nil
}

func (c *Invite) after() uint32 {
	if c.Numbers == nil || c.Role != Owner {
		return 0
	}
	return c.Numbers.After
}
