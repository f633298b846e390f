package directory

import (
	"bytes"
	"slices"
	"testing"

	"capline/internal/proto/ident"
)

func TestAWholeFleetChangesAtOneVersionOrNotAtAll(t *testing.T) {
	const owners = 220_000
	s, invite, everybody := founded(t, 0), &Invite{Role: Owner, Tags: "nda"}, ident.Set(nil)
	for i := range uint32(owners) {
		invite.Invitees = append(invite.Invitees, Invitee{ownerName(int(i)), ident.Hash{1, byte(i), byte(i >> 8), byte(i >> 16)}})
		everybody.Add(i + 1)
	}
	s.Do(Command{Invite: invite})
	before, andNobody := s.Version(), slices.Clone(everybody)
	andNobody.Add(owners + 1)
	if s.Do(Command{Tags: &SetTags{By: admin, Seen: before, Numbered: andNobody, Take: "nda"}}).Err == nil || s.Version() != before || s.byTag["nda"].count != owners {
		t.Fatal("a command with an unknown number changed something")
	}
	untag := Command{Tags: &SetTags{By: admin, Seen: before, Numbered: everybody, Take: "nda", Dated: true}}
	if size := len(Encode(untag)); size > owners/5 {
		t.Errorf("the entry has %d bytes", size)
	}
	do(t, s, untag)
	do(t, s, Command{Standing: &SetStanding{By: admin, Seen: before + 1, Numbered: everybody, Standing: Suspended}})
	if i := slices.IndexFunc(s.Accounts(Owner), func(a Account) bool { return a.Tags != "" || a.Tagged != before+1 || a.Changed != before+2 }); i >= 0 {
		t.Errorf("after version %d an owner is %+v", before, s.Accounts(Owner)[i])
	}
}

func TestOwnersAreMadeWithTheirTagsWhichNoReplayGivesBack(t *testing.T) {
	s, invite := founded(t, 0), invitation(Owner, "ann")
	invite.Invite.Tags = "nda"
	do(t, s, invite)
	if told := s.Update(1, 0).Tags; len(told) != 1 || told[0].Tags != "nda" {
		t.Errorf("shards are told %v", told)
	}
	do(t, s, tagging(s, "", "nda", "ann"))
	invite.Invite.Invitees = append(invite.Invite.Invitees, Invitee{"bob", hashOf("bob")})
	do(t, s, invite)
	if ann, bob := s.Account(Owner, 1).Tags, s.Account(Owner, 2).Tags; ann != "" || bob != "nda" {
		t.Errorf("ann has %q, and bob %q", ann, bob)
	}
}

func TestATagThatItsLastHolderLostIsNoMisspelling(t *testing.T) {
	first, s := founded(t, 1), New()
	do(t, first, tagging(first, "nda", "", "owner-1"))
	do(t, first, tagging(first, "", "nda nba", "owner-1"))
	if err := s.Restore(bytes.NewReader(snapshotOf(t, first))); err != nil {
		t.Fatal(err)
	}
	if s.CheckEverHeld("nda") != nil || s.CheckEverHeld("nba") == nil || s.CheckTags("nda") == nil {
		t.Errorf("the retired tags are %v", s.RetiredTags)
	}
}
