package directory

import (
	"math/rand/v2"
	"slices"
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

func TestARestoreCountsAsSeenJustTheOwnersWhoWereLastSo(t *testing.T) {
	const owners = 4
	for seed := range uint64(100) {
		r, s := rand.New(rand.NewPCG(seed, 7)), &saga{State: founded(t, owners), t: t}
		s.do(Command{Enroll: &Enroll{Enrollment: 1, Key: hashOf(1)}})
		backups := [][]byte{s.backUp()}
		s.beginLife()
		s.save()
		for step := range 60 {
			e, saved := []ident.Enrollment{ident.Enrollment(1 + r.IntN(owners))}, s.Version()
			switch choice := r.IntN(10); {
			case choice == 0:
				backups = append(backups, s.backUp())
			case choice == 1:
				before := s.State
				s.restore(backups[r.IntN(len(backups))])
				for owner := ident.Enrollment(1); owner <= owners; owner++ {
					if before.account(Owner, uint32(owner)).used() && s.Seen(owner) != before.Seen(owner) {
						t.Fatalf("seed %d, step %d: that owner %d is seen has become %t", seed, step, owner, s.Seen(owner))
					}
				}
				continue
			case choice == 2: // The way back, and another upgrade.
				s.goBack(backups[0])
				s.beginLife()
				s.save()
				continue
			case choice == 3 || !s.account(Owner, uint32(e[0])).used():
				s.do(Command{Enroll: &Enroll{Enrollment: e[0], Key: hashOf(r.Uint64())}})
			case choice < 7:
				s.do(Command{Presence: &SetPresence{NowMs: 1, Absent: e}})
			default:
				s.do(Command{Presence: &SetPresence{NowMs: 1, Reachable: e}})
			}
			if s.LastFact() > saved { // A further piece, which may be read before or after the others.
				s.pieces[0] = slices.Insert(s.pieces[0], r.IntN(len(s.pieces[0])+1), s.Facts(saved)...)
			}
		}
	}
}

func TestAnOwnerWhoOnlySleepsAndWakesGivesTheRegisterNothing(t *testing.T) {
	s := newSaga(t, 1)
	s.do(Command{Enroll: &Enroll{Enrollment: 1, Key: hashOf(1)}})
	before := s.Version()
	s.do(Command{Presence: &SetPresence{NowMs: 1, Seen: []ident.Enrollment{1}}})
	if s.do(Command{Presence: &SetPresence{NowMs: 2, Reachable: []ident.Enrollment{1}}}); s.LastFact() > before {
		t.Errorf("the register is given %+v", s.Facts(before))
	}
}
