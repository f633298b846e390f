package directory

import (
	"slices"
	"testing"

	"capline/internal/proto/ident"
)

func TestAWholeUpdateNamesTheMachinesThatWereSuspendedBeforeIt(t *testing.T) {
	s := founded(t, 1)
	for i, standing := range []Standing{Revoked, Suspended} {
		do(t, s, Command{Enroll: &Enroll{Enrollment: 1, Key: hashOf(i)}})
		bar := setting(s, standing, Owner)
		bar.Standing.Machines = []ident.Machine{ident.Machine(i + 1)}
		do(t, s, bar)
	}
	if update := s.Portion(1, s.Version(), true, Cursor{}, 1<<20); !slices.Equal(update.SuspendedMachines, []ident.Machine{2}) || len(update.Machines) > 0 {
		t.Errorf("a new leader is told %+v", update)
	}
}
