//go:build unix

package independent

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"
)

// A network carries the servers' connections to each other through SOCKS5 relays on loopback, and can stall
// each direction of each pair. What was stalled arrives late, as it can after a real partition.
type network struct {
	t *testing.T

	mu      sync.Mutex
	proxies map[string]string
	names   map[string]string
	cut     map[[2]string]bool
}

func newNetwork(t *testing.T) *network {
	return &network{t: t, proxies: map[string]string{}, names: map[string]string{}, cut: map[[2]string]bool{}}
}

func (n *network) env(server string) []string {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.proxies[server] == "" {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		must(n.t, err)
		context.AfterFunc(n.t.Context(), func() { _ = listener.Close() })
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				go n.relay(server, conn)
			}
		}()
		n.proxies[server] = listener.Addr().String()
	}
	return []string{"ALL_PROXY=socks5://" + n.proxies[server], "NO_PROXY=", "no_proxy=", "GOMAXPROCS=4"}
}

func (n *network) relay(server string, caller net.Conn) {
	defer caller.Close()
	var greeting [3]byte // version 5, and one method: none
	var request [10]byte // version, connect, reserved, IPv4, address, port
	_, _ = io.ReadFull(caller, greeting[:])
	_, _ = caller.Write([]byte{5, 0})
	_, err := io.ReadFull(caller, request[:])
	target := netip.AddrPortFrom(netip.AddrFrom4([4]byte(request[4:])), binary.BigEndian.Uint16(request[8:]))
	if err != nil || !target.Addr().IsLoopback() {
		return
	}
	callee, err := net.Dial("tcp", target.String())
	if err != nil {
		return
	}
	_, _ = caller.Write([]byte{5, 0, 0, 1, 0, 0, 0, 0, 0, 0})
	go n.carry(caller, callee, target.String(), server)
	n.carry(callee, caller, server, target.String())
}

func (n *network) carry(dst, src net.Conn, from, to string) {
	carry(dst, src, func(int) {
		for n.isCut(from, to) && sleep(n.t.Context(), 10*time.Millisecond) {
		}
	})
}

func carry(dst, src net.Conn, pace func(bytes int)) {
	defer dst.Close()
	for buffer := make([]byte, 32<<10); ; {
		size, err := src.Read(buffer)
		pace(size)
		if _, failed := dst.Write(buffer[:size]); err != nil || failed != nil {
			return
		}
	}
}

// isCut takes a server by its name or its address.
func (n *network) isCut(from, to string) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.cut[[2]string{n.names[from], n.names[to]}]
}

// stall replaces the last partition. Nothing passes from the first servers to the second, nor back unless oneWay.
func (n *network) stall(from, to servers, oneWay bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	clear(n.cut)
	for _, a := range from {
		for _, b := range to {
			n.names[a.Name], n.names[a.Addr], n.names[b.Name], n.names[b.Addr] = a.Name, a.Name, b.Name, b.Name
			n.cut[[2]string{a.Name, b.Name}], n.cut[[2]string{b.Name, a.Name}] = true, !oneWay
		}
	}
}

func (n *network) heal() { n.stall(nil, nil, false) }

// tap returns an address that leads to target, and calls pace before it passes on each piece, in either direction.
func tap(t *testing.T, target string, pace func(bytes int)) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	context.AfterFunc(t.Context(), func() { _ = listener.Close() })
	go func() {
		for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
			callee, err := net.Dial("tcp", target)
			if err != nil {
				_ = caller.Close()
				continue
			}
			go carry(caller, callee, pace)
			go carry(callee, caller, pace)
		}
	}()
	return listener.Addr().String()
}
