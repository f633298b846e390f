package directory

import (
	"fmt"
	"testing"

	"capline/internal/lab/knownbugs"
	"capline/internal/proto/ident"
)

func TestOwnersWhoJoinedAfterABackupAreKnownAfterItsRestore(t *testing.T) {
	s := newSaga(t, 0)
	invited := s.invite(Owner, "invited before", 1)
	backup := s.backUp()
	s.invite(Owner, "never joined", 2)
	for _, id := range []uint32{invited, s.invite(Owner, "invited after", 3)} {
		s.do(Command{Enroll: &Enroll{Enrollment: ident.Enrollment(id), Key: hashOf(id)}})
	}
	s.save()
	s.restore(backup)
	if owners, seen, _ := s.Census(); owners != 3 || seen != 2 {
		t.Errorf("of %d owners, %d count as seen", owners, seen)
	}
}

func TestKnownARestoreForgetsAnOwnerWhoCameBackAfterItsBackup(t *testing.T) {
	s := newSaga(t, 1)
	s.do(Command{Enroll: &Enroll{Enrollment: 1, Key: hashOf(1)}})
	s.do(Command{Presence: &SetPresence{NowMs: 1, Absent: []ident.Enrollment{1}}})
	backup := s.backUp()
	s.do(Command{Presence: &SetPresence{NowMs: 2, Seen: []ident.Enrollment{1}}})
	s.save()
	_, before, _ := s.Census()
	s.restore(backup)
	_, after, _ := s.Census()
	knownbugs.Expect(t, "restore-forgets-owners-who-came-back", after < before, fmt.Sprint(before, " counted as seen, and after the restore ", after))
}
