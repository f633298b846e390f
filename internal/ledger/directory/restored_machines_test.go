package directory

import (
	"fmt"
	"testing"

	"capline/internal/lab/knownbugs"
	"capline/internal/proto/ident"
)

// The store knows of the numbers up to 50, and a history that it has lost may have given those in the gap.
func TestASuspendedMachineThatTheBackupLacksIsNumberedAfterTheGap(t *testing.T) {
	const known, gap = 50, 100
	s := newSaga(t, 1)
	backup := s.backUp()
	enroll := &Enroll{Enrollment: 1, Key: hashOf(1)}
	first := s.do(Command{Enroll: enroll}).Machine
	s.do(Command{Standing: &SetStanding{By: admin, Seen: s.Version(), Standing: Suspended, Machines: []ident.Machine{first}}})
	s.save()
	s.restoreWith(backup, Inherit{})
	enroll.Gaps = Gaps{{Since: s.Version(), Size: gap}}
	got := s.do(Command{Enroll: enroll}).Machine
	if standing := s.Machines()[got-1].Standing; standing != Suspended {
		t.Fatalf("after the restore the machine is %s", standing)
	}
	if _, sure := s.NumbersBeforeGaps(); uint32(got) <= sure {
		t.Fatalf("number %d needs no check", got)
	}
	knownbugs.Expect(t, "restored-machine-skips-the-gap", got <= known+gap, fmt.Sprintf("it has number %d", got))
}
