package directory

import (
	"reflect"
	"slices"
	"testing"

	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// restoreWith is restore as this release's ledgers command it.
func (s *saga) restoreWith(backup []byte, last Inherit) {
	s.load(backup)
	s.beginLife()
	s.do(Command{Inherit: &Inherit{First: true, Machines: 50}})
	for _, facts := range s.pieces {
		s.do(Command{Inherit: &Inherit{Facts: facts}})
	}
	last.Last, last.Reach = true, []uint64{}
	s.do(Command{Inherit: &last})
	s.save()
}

func (s *saga) tag(name string, tags job.Tags) {
	s.do(Command{Tags: &SetTags{By: admin, Seen: s.Version(), Names: []string{name}, Give: tags, Dated: true}})
}

// A new field must be given a value here, and so a rule in inheritAccount and in yieldName, or be listed with its reason.
func TestEveryFieldOfAnAccountFollowsTheRulesOfARestore(t *testing.T) {
	perLife := []string{"Made", "Joined", "Attended", "SinceMs", "Machines"} // Machines enroll again, and show that they are there.
	ownOfANamesake := []string{"Name", "Named", "Invited", "Hash", "First", "Rotations", "Presence", "Tagged", "Former"}
	s := newSaga(t, 0)
	empty := s.backUp()
	s.do(invitation(Owner, "carol"))
	s.save()
	lost := s.pieces
	s.pieces = nil
	s.restoreWith(empty, Inherit{})
	s.do(Command{Rotate: &Rotate{Rotations: 1, Tokens: []NewToken{{s.Account(Operator, admin).Hash, hashOf(5)}}}})
	s.do(Command{Invite: &Invite{Invitees: []Invitee{{"carol", hashOf(2)}}, Numbers: &Numbers{After: 1, UpTo: 9}, FiledAs: map[string]string{"carol": "Carol"}}})
	s.do(Command{Reissue: &Reissue{By: admin, Seen: s.Version(), Name: "carol", Hash: hashOf(3), Unused: true}})
	s.do(Command{Enroll: &Enroll{Enrollment: 2, Key: hashOf(4)}})
	s.tag("carol", "nda")
	needsTag := binding(1, 10)
	needsTag.Bind.Order.Terms.Readers.Require = "nda"
	s.do(needsTag)
	s.tag("carol", "eu")
	s.do(setting(s.State, Suspended, Owner, "carol"))
	s.save()
	before := reflect.ValueOf(s.Account(Owner, 2))
	s.pieces = append(s.pieces, lost...)
	s.restoreWith(empty, Inherit{})
	after, namesake := reflect.ValueOf(s.Account(Owner, 2)), reflect.ValueOf(s.Account(Owner, 1))
	for i := range before.NumField() {
		switch name, was := before.Type().Field(i).Name, before.Field(i); {
		case slices.Contains(perLife, name):
		case was.IsZero():
			t.Errorf("the test gives %s no value", name)
		case !reflect.DeepEqual(after.Field(i).Interface(), was.Interface()):
			t.Errorf("a restore makes %v of %s, which was %v", after.Field(i), name, was)
		case !slices.Contains(ownOfANamesake, name) && !namesake.Field(i).Equal(was):
			t.Errorf("the earlier namesake has %v for %s, and not %v", namesake.Field(i), name, was)
		}
	}
}

func TestTagsAndListsAreNotTrustedWhereTheirRecordIsLost(t *testing.T) {
	for _, foundLater := range []bool{false, true} {
		s := newSaga(t, 2)
		s.tag("owner-1", "nda")
		s.restoreWith(s.backUp(), Inherit{Lost: !foundLater})
		s.tag("owner-1", "eu")
		s.do(Command{Finding: &Finding{Old: foundLater}})
		if s.Account(Owner, 1).Tags.Has("nda") || !s.MustWarn(acme) {
			t.Errorf("found later: %t; the owners are %+v, and the customer is stopped: %t", foundLater, s.Accounts(Owner), s.MustWarn(acme))
		}
		if s.do(Command{Warn: acme}); s.MustWarn(acme) {
			t.Error("the customer is stopped twice")
		}
	}
}

func TestARestoreAfterAProvenRollbackTakesTheTagsThatCameBeforeIt(t *testing.T) {
	for _, known := range []struct{ toBackup, toRegister bool }{{true, true}, {true, false}, {false, true}} {
		s := newSaga(t, 2)
		s.tag("owner-1", "nda")
		s.save()
		backup, last := s.backUp(), Inherit{}
		if s.do(Command{Rollback: new(struct{})}); known.toBackup {
			backup = s.backUp()
		}
		if known.toRegister {
			s.save()
			last.History.Add(*s.HistoryFact(0).History)
		}
		if s.restoreWith(backup, last); s.Account(Owner, 1).Tags != "" {
			t.Errorf("%+v: the cluster opens with a tag that the lost history may have taken", known)
		}
		s.tag("owner-2", "nda")
		s.save()
		if s.restoreWith(backup, last); s.Account(Owner, 1).Tags != "" || s.Account(Owner, 2).Tags != "nda" {
			t.Errorf("%+v: a second restore leaves %+v", known, s.Accounts(Owner))
		}
	}
}

func TestNewNumbersPassThoseThatALostHistoryMayHaveGiven(t *testing.T) {
	s := newSaga(t, 1)
	s.restoreWith(s.backUp(), Inherit{})
	gaps := Gaps{{Since: s.Version(), Size: 100}}
	for _, want := range []ident.Machine{151, 152} {
		if got := s.do(Command{Enroll: &Enroll{Enrollment: 1, Key: hashOf(want), Gaps: gaps}}).Machine; got != want {
			t.Errorf("a machine gets number %d, and not %d", got, want)
		}
		s.reread()
	}
	refused(t, s.State, ErrNotFound, Command{Standing: &SetStanding{By: admin, Seen: s.Version(), Standing: Revoked, Machines: []ident.Machine{1}}})
	for _, want := range []uint32{102, 103} {
		invite := invitation(Owner, ownerName(int(want)))
		invite.Invite.Numbers = &Numbers{After: s.OwnersGiven(gaps), UpTo: 1000}
		if got := s.do(invite).IDs[0]; got != want {
			t.Errorf("an owner gets number %d, and not %d", got, want)
		}
	}
}
