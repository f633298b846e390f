package localcluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"

	"capline/internal/base/freeport"
	"capline/internal/ledger/setup"
)

// Ports lie below 16384, where some hosts start their ephemeral range, so that no outgoing connection takes a dead server's port.
// They come in three thousands: servers, then their metrics, then guards. A cluster listens on a server's
// guard for as long as it runs, which keeps other local clusters off that server's ports even while it is down.
const (
	firstPort   = 11000
	guardOffset = 2 * setup.MetricsOffset

	maxServers = 256
)

type reservations struct {
	// folder is the cluster's.
	folder string
	mu     sync.Mutex
	guards map[string]net.Listener
}

func loopback(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

func (r *reservations) reserveAny() (string, error) { return takeAny(r.take) }

// takeAny prefers a port that no stopped cluster would need to start again.
func takeAny(take func(port int) error) (string, error) {
	for _, lastResort := range []bool{false, true} {
		for _, n := range rand.Perm(setup.MetricsOffset) {
			if port := firstPort + n; (lastResort || !isClaimed(port)) && take(port) == nil {
				return loopback(port), nil
			}
		}
	}
	return "", errors.New("no loopback port is free")
}

// reserve is for an address that a config already names.
func (r *reservations) reserve(addr string) error {
	r.mu.Lock()
	_, held := r.guards[addr]
	r.mu.Unlock()
	if held {
		return nil
	}
	parsed, err := netip.ParseAddrPort(addr)
	if err == nil {
		err = r.take(int(parsed.Port()))
	}
	if err != nil {
		return fmt.Errorf("cannot use %s, so this cluster may be running already: %w", addr, err)
	}
	return nil
}

func (r *reservations) take(port int) error {
	guard, err := net.Listen("tcp", loopback(port+guardOffset))
	if err != nil {
		return err
	}
	for _, needed := range []int{port, port + setup.MetricsOffset} {
		if err := freeport.Check(loopback(needed)); err != nil {
			return errors.Join(err, guard.Close())
		}
	}
	_ = claim(port, r.folder) // The cluster runs as well without it.
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.guards == nil {
		r.guards = map[string]net.Listener{}
	}
	r.guards[loopback(port)] = guard
	return nil
}

func (r *reservations) release() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, guard := range r.guards {
		_ = guard.Close()
	}
	clear(r.guards)
}
