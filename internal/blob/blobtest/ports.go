package blobtest

import (
	"fmt"
	"net"
	"testing"
)

// The ports lie below every system's ephemeral range and those of package localcluster, so that no other socket
// is given one before the server has bound it. They come in blocks, whose first port is a guard: a test listens on it
// until it ends, which keeps other tests off the block.
const firstPort, blocks, blockPorts = 10300, 70, 10

// reservePorts returns the first of n free ports in a row, from block number from or a later one. n is less than blockPorts.
func reservePorts(t testing.TB, from, n int) (first int) {
	for i := range blocks {
		block := firstPort + (from+i)%blocks*blockPorts
		guard, err := net.Listen("tcp", loopback(block))
		if err != nil {
			continue
		}
		if areFree(block+1, n) {
			t.Cleanup(func() { _ = guard.Close() })
			return block + 1
		}
		_ = guard.Close()
	}
	t.Fatalf("no block of ports is free between %d and %d", firstPort, firstPort+blocks*blockPorts)
	return 0
}

// areFree notices other programs, and a server that has outlived its test.
func areFree(first, n int) bool {
	for port := first; port < first+n; port++ {
		trial, err := net.Listen("tcp", loopback(port))
		if err != nil {
			return false
		}
		_ = trial.Close()
	}
	return true
}

func loopback(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }
