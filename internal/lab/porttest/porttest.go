// Package porttest gives tests loopback ports that stay theirs while no server has bound them.
package porttest

import (
	"fmt"
	"net"
	"testing"

	"capline/internal/base/freeport"
)

// A Range is blocks of ports. The first of each is a guard: a test listens on it until it ends, which keeps other tests off the block.
type Range struct{ First, Blocks int }

const blockPorts = 10

// The ranges lie below every system's ephemeral one and those of package localcluster, so that no other socket is given one of their ports.
var (
	// Stores is for blob stores.
	Stores = Range{First: 10300, Blocks: 70}
	// Placers is for those that run in a test's own process.
	Placers = Range{First: 2200, Blocks: 200}
	// Clusters is for servers, which also use the ports one and two thousand above their own.
	Clusters = Range{First: 4700, Blocks: 70}
)

// Reserve returns the first of n free ports in a row, from block number from or a later one. n is less than ten.
func (r Range) Reserve(t testing.TB, from, n int) (first int) {
	for i := range r.Blocks {
		block := r.First + (from+i)%r.Blocks*blockPorts
		guard, err := net.Listen("tcp", Loopback(block))
		if err != nil {
			continue
		}
		if areFree(block+1, n) {
			t.Cleanup(func() { _ = guard.Close() })
			return block + 1
		}
		_ = guard.Close()
	}
	t.Fatalf("no block of ports is free between %d and %d", r.First, r.First+r.Blocks*blockPorts)
	return 0
}

// Addrs reserves n ports, and returns their addresses.
func (r Range) Addrs(t testing.TB, n int) []string {
	addrs, first := make([]string, n), r.Reserve(t, 0, n)
	for i := range addrs {
		addrs[i] = Loopback(first + i)
	}
	return addrs
}

// areFree notices other programs, and a server that has outlived its test.
func areFree(first, n int) bool {
	for port := first; port < first+n; port++ {
		if freeport.Check(Loopback(port)) != nil {
			return false
		}
	}
	return true
}

// Loopback is the address of a port.
func Loopback(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }
