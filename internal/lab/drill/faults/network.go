package faults

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"

	"capline/internal/lab/drill/latch"
)

// A Network carries the connections that servers make, so that it can cut them. Each server gets a SOCKS5 relay
// of its own, which tells the network who is calling. Relays listen on loopback and reach nothing else.
type Network struct {
	ctx  context.Context
	stop context.CancelFunc

	mu     sync.Mutex
	relays map[string]string
	links  map[link]*latch.Latch
}

// A link is all the connections that one server, by name, makes to one address.
type link struct{ from, to string }

// NewNetwork returns a network with nothing cut. The caller closes it.
func NewNetwork() *Network {
	n := &Network{relays: map[string]string{}, links: map[link]*latch.Latch{}}
	n.ctx, n.stop = context.WithCancel(context.Background())
	return n
}

// Close ends every relay and connection.
func (n *Network) Close() { n.stop() }

// Proxy returns the value of ALL_PROXY for a server.
func (n *Network) Proxy(server string) (string, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.relays[server] == "" {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return "", err
		}
		context.AfterFunc(n.ctx, func() { _ = listener.Close() })
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				go n.relay(server, conn)
			}
		}()
		n.relays[server] = "socks5://" + listener.Addr().String()
	}
	return n.relays[server], nil
}

// link returns the latch that silences a link while it is held. Nothing is reset: as on a real network,
// whatever was sent in the meantime arrives late, unless its sender has given up.
func (n *Network) link(from, to string) *latch.Latch {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.links[link{from, to}] == nil {
		n.links[link{from, to}] = new(latch.Latch)
	}
	return n.links[link{from, to}]
}

// The parts of RFC 1928 that a relay needs.
const (
	socksVersion = 5
	socksConnect = 1
	socksIPv4    = 1
	socksOK      = 0
	socksRefused = 5
)

func (n *Network) relay(from string, caller net.Conn) {
	ctx, done := context.WithCancel(n.ctx)
	defer done()
	context.AfterFunc(ctx, func() { _ = caller.Close() })
	to, err := readDestination(caller)
	if err != nil {
		return
	}
	open := n.link(from, to)
	if !open.Wait(ctx) {
		return
	}
	callee, err := new(net.Dialer).DialContext(ctx, "tcp", to)
	answer := []byte{socksVersion, socksOK, 0, socksIPv4, 0, 0, 0, 0, 0, 0}
	if err != nil {
		answer[1] = socksRefused
		_, _ = caller.Write(answer) // the caller fails either way
		return
	}
	context.AfterFunc(ctx, func() { _ = callee.Close() })
	if _, err := caller.Write(answer); err != nil {
		return
	}
	go func() {
		pump(ctx, callee, caller, open)
		done()
	}()
	pump(ctx, caller, callee, open)
}

func readDestination(caller io.ReadWriter) (string, error) {
	var buf [255]byte
	if _, err := io.ReadFull(caller, buf[:2]); err != nil {
		return "", err
	}
	if _, err := io.ReadFull(caller, buf[:buf[1]]); err != nil {
		return "", err
	}
	if _, err := caller.Write([]byte{socksVersion, 0}); err != nil {
		return "", err
	}
	if _, err := io.ReadFull(caller, buf[:10]); err != nil {
		return "", err
	}
	to := netip.AddrPortFrom(netip.AddrFrom4([4]byte(buf[4:8])), binary.BigEndian.Uint16(buf[8:]))
	if [4]byte(buf[:4]) != [4]byte{socksVersion, socksConnect, 0, socksIPv4} || !to.Addr().IsLoopback() {
		return "", errors.New("a relay connects only to IPv4 loopback")
	}
	return to.String(), nil
}

// pump holds back the end of a connection too, or a cut link would show that its peer had closed.
func pump(ctx context.Context, dst io.Writer, src io.Reader, open *latch.Latch) {
	buf := make([]byte, 64<<10)
	for {
		n, readErr := src.Read(buf)
		if !open.Wait(ctx) {
			return
		}
		if _, err := dst.Write(buf[:n]); err != nil || readErr != nil {
			return
		}
	}
}
