package sim

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// port is every server's. Addresses are only names here, and no socket is ever opened.
const port = 1

// A network carries streams as TCP does: in order and after a delay, waiting out a cut, and losing only what
// is on its way when a connection is reset.
type network struct {
	// mu guards the network with its hosts, processes and connections. Nothing waits while it holds mu.
	mu    sync.Mutex
	dice  *rand.Rand
	hosts map[string]*host
	conns []*conn
	// cuts counts the faults that stop what one host sends to another.
	cuts map[[2]*host]int
	// slowWays has the ways of links that are slow, and until when each is busy.
	slowWays map[[2]*host]time.Time
	// refusals counts the faults that make the store refuse some of its keys.
	refusals map[refusal]int
	// changed is closed and replaced whenever a fault begins or ends.
	changed chan struct{}
}

// A host is a computer. Its counts are of the faults that it is under.
type host struct {
	name string
	addr netip.AddrPort
	// delay is its part of each journey. While it is congested, each takes up to a third of a second more.
	delay                  time.Duration
	isolated, congested    int
	stalledDisk            int
	overloaded             int
	busyUntil              time.Time
	storeFails, storeHangs int
	storeFlaky             int
	listener               *listener
	line                   line
	// sent counts the bytes that it has written to connections.
	sent atomic.Int64
	// clockOff is how far its wall clock is ahead.
	clockOff atomic.Int64
}

func newNetwork(dice *rand.Rand) *network {
	return &network{dice: dice, hosts: map[string]*host{}, cuts: map[[2]*host]int{}, slowWays: map[[2]*host]time.Time{}, refusals: map[refusal]int{}, changed: make(chan struct{})}
}

func (n *network) addHost(name string, delay time.Duration) *host {
	n.mu.Lock()
	defer n.mu.Unlock()
	number := len(n.hosts) + 1
	h := &host{name: name, delay: delay, addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 77, byte(number >> 8), byte(number)}), port)}
	n.hosts[h.addr.String()] = h
	return h
}

// change alters the conditions, and wakes all who wait on them.
func (n *network) change(alter func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	alter()
	close(n.changed)
	n.changed = make(chan struct{})
}

// impose calls add with 1, and its undoing with -1, so that faults may overlap.
func (n *network) impose(add func(int)) (undo func()) {
	n.change(func() { add(1) })
	return func() { n.change(func() { add(-1) }) }
}

func (n *network) cut(ways [][2]*host) (undo func()) {
	return n.impose(func(count int) {
		for _, way := range ways {
			n.cuts[way] += count
		}
	})
}

// await returns once ready, which runs under the lock, holds.
func (n *network) await(ctx context.Context, ready func() bool) error {
	for {
		n.mu.Lock()
		done, changed := ready(), n.changed
		n.mu.Unlock()
		if done {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// upTo and chance draw for whoever does not hold the lock.
func (n *network) upTo(most time.Duration) time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	return between(n.dice, 0, most)
}

func (n *network) chance(p float64) bool { return n.upTo(time.Second).Seconds() < p }

func (n *network) passes(from, to *host) bool {
	return from.isolated+to.isolated+n.cuts[[2]*host{from, to}] == 0
}

func (n *network) journey(from, to *host) time.Duration {
	least := from.delay + to.delay
	if from.congested+to.congested > 0 {
		return between(n.dice, least, least+time.Second/3)
	}
	return between(n.dice, least, least*3/2)
}

// reset breaks a share of a host's connections, and loses what is on its way over them.
func (n *network) reset(h *host, share float64) {
	n.change(func() {
		for _, c := range n.conns {
			if c.process.host == h && n.dice.Float64() < share {
				for _, end := range []*conn{c, c.peer} {
					end.inbox = append(end.inbox[:0], segment{at: time.Now(), err: syscall.ECONNRESET})
					end.nudge()
				}
			}
		}
	})
}

// A process is one run of a program on a host. Goroutines cannot be killed, so a dead process only loses its
// connections, its disk and the store, and is left to wind down unheard.
type process struct {
	network *network
	host    *host
	dead    bool
}

var errDead = errors.New("this process was killed")

func (p *process) kill() {
	n := p.network
	n.change(func() {
		p.dead = true
		if l := p.host.listener; l != nil && l.process == p {
			p.host.listener = nil
		}
		for _, c := range slices.Clone(n.conns) {
			if c.process == p {
				c.close()
			}
		}
	})
}

func (p *process) isDead() bool {
	p.network.mu.Lock()
	defer p.network.mu.Unlock()
	return p.dead
}

func (p *process) dial(ctx context.Context, addr string) (net.Conn, error) {
	n := p.network
	var to *host
	err := n.await(ctx, func() bool {
		to = n.hosts[addr]
		return p.dead || to == nil || n.passes(p.host, to) && n.passes(to, p.host)
	})
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	if to != nil {
		time.Sleep(2 * (p.host.delay + to.delay))
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if p.dead || to == nil || to.listener == nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: syscall.ECONNREFUSED}
	}
	near, far := newConn(p), newConn(to.listener.process)
	near.peer, far.peer = far, near
	n.conns = append(n.conns, near, far)
	to.listener.backlog <- far
	return near, nil
}

type listener struct {
	process *process
	// backlog has room for more connections than a run makes at once.
	backlog chan *conn
	closed  chan struct{}
	close   sync.Once
}

func (p *process) listen(string, string) (net.Listener, error) {
	p.network.mu.Lock()
	defer p.network.mu.Unlock()
	if p.dead {
		return nil, errDead
	}
	p.host.listener = &listener{process: p, backlog: make(chan *conn, 1024), closed: make(chan struct{})}
	return p.host.listener, nil
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.backlog:
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.process.network.mu.Lock()
	defer l.process.network.mu.Unlock()
	if h := l.process.host; h.listener == l {
		h.listener = nil
	}
	l.close.Do(func() { close(l.closed) })
	return nil
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.process.host.addr) }
