package directory

import (
	"bytes"
	"testing"

	"capline/internal/base/must"
)

func TestABackupLeadsOnlyToItsOwnHistory(t *testing.T) {
	goOn := func(from []byte, epoch uint64, customers ...string) *State {
		s := New()
		must.Get(0, s.Restore(bytes.NewReader(from)))
		s.Do(Command{Epoch: epoch})
		for _, name := range customers {
			do(t, s, invitation(Customer, name))
		}
		return s
	}
	start := snapshotOf(t, founded(t, 0))
	backup := snapshotOf(t, goOn(start, 1, "ann"))
	s := goOn(backup, 1)
	s.Restart(s.Layout(), nil)
	brought := s.ExpectedRegister().Brought
	if !brought.LeadsTo(goOn(backup, 2)) || !brought.LeadsTo(goOn(backup, 2, "bob")) {
		t.Error("its own history is taken for another")
	}
	if brought.LeadsTo(goOn(start, 2)) || brought.LeadsTo(goOn(start, 2, "bob", "cy")) {
		t.Error("an earlier state, or another branch, is taken for its own history")
	}
}
