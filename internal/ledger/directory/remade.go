package directory

import (
	"crypto/sha256"

	"capline/internal/base/words"
	"capline/internal/proto/ident"
)

// A restore that lost the register makes each lost customer's account again, from its name. Its record of sent documents
// is filed under that name, so the documents get no second budget. The account has no token until an operator reissues
// one, or invites the name again, which claims the account.

// RemadeCustomers returns a fact for each of the names that no customer has, or was invited under.
func (s *issuer) RemadeCustomers(names []string) (facts []Fact) {
	known := map[string]bool{}
	for i := range s.accounts[Customer] {
		known[words.Fold(s.accounts[Customer][i].invitedAs())] = true
	}
	for _, name := range names {
		if !known[words.Fold(name)] {
			facts = append(facts, Fact{Account: &AccountFact{Role: Customer, Name: name, First: unclaimedToken(name)}})
		}
	}
	return facts
}

// unclaimedToken is the same in every life, so two restores that remake one name make one account.
func unclaimedToken(name string) ident.Hash { return nobodysToken(sha256.Sum256([]byte(name))) }

// Unclaimed reports an account that a restore has made again, and that has had no token since.
func (a *Account) Unclaimed() bool { return a.Hash == unclaimedToken(a.invitedAs()) }

// claimable numbers the accounts that an invitation would claim, by their folded names.
func (s *issuer) claimable(role Role) map[string]uint32 {
	if role != Customer {
		return nil
	}
	ids := map[string]uint32{}
	for i := range s.accounts[role] {
		if a := &s.accounts[role][i]; a.Unclaimed() && !a.marked() && !a.Standing.final() {
			ids[words.Fold(a.Name)] = uint32(i + 1)
		}
	}
	return ids
}

// claim gives an unclaimed account a token, and the spelling that it is now invited under.
func (s *issuer) claim(id uint32, invitee Invitee) {
	a := s.account(Customer, id)
	delete(s.byName[Customer], a.Name)
	a.Name, a.Invited, a.Named = invitee.Name, a.invitedAs(), s.nextVersion()
	s.byName[Customer][a.Name] = id
	s.touchAccount(Customer, id)
	s.setToken(accountRef{Customer, id}, invitee.Hash, a.Named)
}
