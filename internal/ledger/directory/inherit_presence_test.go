package directory

import (
	"testing"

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
