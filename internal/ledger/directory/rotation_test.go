package directory

import (
	"errors"
	"testing"

	"capline/internal/proto/ident"
)

func rotated(first ident.Hash) ident.Hash {
	first[1]++
	return first
}

// rotate does as a leader whose config has had so many rotations.
func (s *saga) rotateTo(rotations uint32) {
	command := Rotate{Rotations: rotations}
	for _, account := range s.StaleAfter(rotations) {
		command.Tokens = append(command.Tokens, NewToken{account.First, rotated(account.First)})
	}
	s.do(Command{Rotate: &command})
}

func TestARotationEndsEveryTokenButOwnersAndARestoreFromBeforeUndoesNoLaterReissue(t *testing.T) {
	s := newSaga(t, 1)
	owner, operator, customer := s.Account(Owner, 1).Hash, s.Account(Operator, admin).Hash, s.Account(Customer, acme).Hash
	expect := func(when string, admitted map[ident.Hash]bool) {
		for hash, want := range admitted {
			if err := s.AdmitToken(hash); want && err != nil || !want && !errors.Is(err, ErrNoToken) {
				t.Errorf("%s, the token %.8s gets %v", when, hash, err)
			}
		}
	}
	s.save()
	backup := s.backUp()
	s.do(Command{Rotate: &Rotate{Rotations: 1}})
	expect("before any has a new one", map[ident.Hash]bool{owner: true, operator: false, customer: false})
	s.rotateTo(1)
	s.do(Command{Reissue: &Reissue{By: admin, Seen: s.Version(), Role: Customer, Name: s.Account(Customer, acme).Name, Hash: hashOf(77)}})
	s.do(Command{Rotate: &Rotate{1, []NewToken{{customer, rotated(customer)}, {owner, rotated(owner)}}}})
	now := map[ident.Hash]bool{owner: true, operator: false, customer: false, rotated(operator): true, rotated(customer): false, hashOf(77): true}
	expect("after a reissue and a repeat", now)

	s.save()
	s.restoreWith(backup, Inherit{})
	s.rotateTo(1)
	expect("after a restore", now)
	s.load(s.backUp())
	if stale := s.StaleAfter(1); len(stale) > 0 || s.Rotations() != 1 {
		t.Errorf("a snapshot leaves %d rotations, and %+v with no token", s.Rotations(), stale)
	}
}
