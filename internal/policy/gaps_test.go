package policy

import (
	"math/rand/v2"
	"testing"

	"capline/internal/kernel"
	"capline/internal/proto/ident"
)

func TestGapsInMachinesNumbersHideNoMachineAndHoldNoRoom(t *testing.T) {
	const machines, gap = 12, 30_000
	f := &New(new(kernel.Kernel).View(), rand.New(rand.NewPCG(1, 1))).fleet
	for i := range ident.Machine(machines) {
		f.meet(1+i*gap, ident.Enrollment(1+i)).confirmed = 1
	}
	f.now += beat
	f.sample()
	if len(f.scored) != machines || f.scored[machines-1] != 1+(machines-1)*gap {
		t.Errorf("of %d machines, the sample has %v", machines, f.scored)
	}
	if cap(f.machines) > 4*machines {
		t.Errorf("%d machines take the room of %d", machines, cap(f.machines))
	}
}
