package porttest

import (
	"net"
	"testing"
)

func TestPortsThatAreReservedOrInUseArePassedOver(t *testing.T) {
	const n = blockPorts - 1
	var leftover net.Listener
	var used int
	if !t.Run("a server outlives its test", func(t *testing.T) {
		var err error
		used = Stores.Reserve(t, 0, n)
		if leftover, err = net.Listen("tcp", Loopback(used+n-1)); err != nil {
			t.Fatal(err)
		}
	}) {
		return
	}
	defer func() { _ = leftover.Close() }()
	if a, b := Stores.Reserve(t, 0, n), Stores.Reserve(t, 0, n); a == b || a == used || b == used {
		t.Errorf("the ports from %d are in use, and those from %d and %d were given out", used, a, b)
	}
}
