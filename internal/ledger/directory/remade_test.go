package directory

import (
	"errors"
	"testing"
)

// remade loses the customer "Firm" with the register. The backups are from before and after its invitation.
func remade(t *testing.T) (s *saga, older, newer []byte) {
	s = newSaga(t, 0)
	older = s.backUp()
	s.invite(Customer, "Firm", "first")
	newer, s.pieces = s.backUp(), nil
	s.load(older)
	s.WaiveRegister()
	s.beginLife()
	for range 2 {
		s.do(Command{Inherit: &Inherit{First: true, Facts: s.RemadeCustomers([]string{"Default", "Firm"})}})
	}
	s.do(Command{Inherit: &Inherit{Last: true}})
	s.save()
	return s, older, newer
}

func TestARemadeAccountIsClaimedOnceAndForGood(t *testing.T) {
	for name, claim := range map[string]func(*saga){
		"Firm": func(s *saga) { s.do(reissuing(s.State, Customer, "Firm", "second")) },
		"FIRM": func(s *saga) { s.invite(Customer, "FIRM", "second") },
	} {
		s, older, _ := remade(t)
		s.restore(older)
		if all := s.Accounts(Customer); len(all) != 2 || all[0].Unclaimed() || !all[1].Unclaimed() {
			t.Fatalf("the customers are %+v", all)
		}
		claim(s)
		claim(s)
		s.save()
		s.restore(older)
		if _, id := s.Holder(hashOf("second")); id != 2 || len(s.Accounts(Customer)) != 2 || s.Account(Customer, id).Name != name || s.InvitedAs(id) != "Firm" {
			t.Errorf("the new token is that of customer %d of %+v", id, s.Accounts(Customer))
		}
		if err := s.Do(Command{Invite: &Invite{Role: Customer, Unlike: true, Invitees: []Invitee{{"firm", hashOf("third")}}}}).Err; !errors.Is(err, ErrConflict) {
			t.Errorf("a further invitation gives %v", err)
		}
	}
}

func TestOneInvitationCannotClaimAnAccountUnderTwoSpellings(t *testing.T) {
	s, _, _ := remade(t)
	both := []Invitee{{"Firm", hashOf("second")}, {"firm", hashOf("third")}}
	if err := s.Do(Command{Invite: &Invite{Role: Customer, Unlike: true, Invitees: both}}).Err; !errors.Is(err, ErrInvalid) {
		t.Errorf("it gives %v", err)
	}
}

func TestAnAccountThatTurnsUpKeepsItsNameAndTakesTheRulingsOnTheRemadeOne(t *testing.T) {
	s, _, newer := remade(t)
	s.do(Command{Standing: &SetStanding{By: admin, Seen: s.Version(), Standing: Suspended, Role: Customer, Names: []string{"Firm"}}})
	s.do(Command{Quota: &SetQuota{By: admin, Seen: s.Version(), Name: "Firm", Stored: new(int64(7))}})
	s.save()
	s.restore(newer)
	_, id := s.Holder(hashOf("first"))
	if a := s.Account(Customer, id); a.Name != "Firm" || a.Standing != Suspended || s.Quota(id).Stored != 7 {
		t.Errorf("the account is %+v, with %+v", a, s.Quota(id))
	}
}
