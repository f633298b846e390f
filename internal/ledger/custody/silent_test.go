package custody

import (
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/proto/ident"
)

func TestASilentMachinesChannelLeavesMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := NewVault(Secret{1}, ident.Hash{1})
		go v.ForgetSilent(t.Context())
		speak := func(machine ident.Machine) {
			if _, err := v.OpenRequest(nil, machine, 1, 1, v.MachineSecret(machine, 1).Channel().SealRequest(nil, 1, nil)); err != nil {
				t.Fatal(err)
			}
		}
		speak(1)
		speak(2)
		first := v.channels.load(2)
		for range 5 {
			time.Sleep(silentFor/2 + time.Second)
			speak(2)
		}
		if v.channels.load(1) != nil || v.channels.load(2) != first {
			t.Errorf("the silent machine has %v, and the other %v", v.channels.load(1), v.channels.load(2))
		}
		speak(1)
	})
}
