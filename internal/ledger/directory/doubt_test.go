package directory

import (
	"testing"

	"capline/internal/proto/ident"
)

func TestTheOperatorsWordEndsEveryDoubt(t *testing.T) {
	s := newSaga(t, 2)
	doubt := func(present ident.Enrollment) {
		s.do(Command{Enroll: &Enroll{Enrollment: present, Key: hashOf(present)}})
		s.do(Command{Doubt: &RaiseDoubt{Since: s.Version()}})
	}
	doubt(1)
	if doubt(2); len(s.Doubt().Former) != 1 {
		t.Fatalf("two starts with different witnesses leave %+v", s.Doubt())
	}
	if s.do(Command{Vouch: &Vouch{Seen: s.Version()}}); s.Doubt().Open() {
		t.Errorf("the operator has vouched, and there is still %+v", s.Doubt())
	}
}
