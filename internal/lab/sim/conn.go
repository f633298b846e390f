package sim

import (
	"io"
	"net"
	"os"
	"slices"
	"time"
)

// A conn is one end of a connection. Its Write never waits: TLS writes under a mutex, and the fake clock
// stands still while any goroutine waits for one.
type conn struct {
	process *process
	peer    *conn

	inbox            []segment
	deadline         time.Time
	closed, sentLast bool

	wake  chan struct{}
	alarm *time.Timer
}

// A segment is some bytes on their way, or the error that ends a stream.
type segment struct {
	at   time.Time
	data []byte
	err  error
}

func newConn(p *process) *conn {
	c := &conn{process: p, wake: make(chan struct{}, 1), alarm: time.NewTimer(0)}
	c.alarm.Stop()
	return c
}

func (c *conn) nudge() {
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

func (c *conn) Read(p []byte) (int, error) {
	n := c.process.network
	for {
		n.mu.Lock()
		now, until := time.Now(), c.deadline
		var mended <-chan struct{}
		switch {
		case c.closed:
			n.mu.Unlock()
			return 0, net.ErrClosed
		case !until.IsZero() && !now.Before(until):
			n.mu.Unlock()
			return 0, os.ErrDeadlineExceeded
		case len(c.inbox) == 0:
		case !n.passes(c.peer.process.host, c.process.host):
			mended = n.changed
		case !now.Before(c.inbox[0].at):
			defer n.mu.Unlock()
			return c.take(p)
		case until.IsZero() || c.inbox[0].at.Before(until):
			until = c.inbox[0].at
		}
		n.mu.Unlock()
		if until.IsZero() {
			c.alarm.Stop()
		} else {
			c.alarm.Reset(until.Sub(now))
		}
		select {
		case <-c.wake:
		case <-c.alarm.C:
		case <-mended:
		}
	}
}

func (c *conn) take(p []byte) (int, error) {
	first := &c.inbox[0]
	if first.err != nil {
		return 0, first.err
	}
	taken := copy(p, first.data)
	first.data = first.data[taken:]
	if len(first.data) == 0 {
		c.inbox = slices.Delete(c.inbox, 0, 1)
	}
	return taken, nil
}

func (c *conn) Write(p []byte) (int, error) {
	c.process.network.mu.Lock()
	defer c.process.network.mu.Unlock()
	if c.sentLast {
		return 0, net.ErrClosed
	}
	c.process.host.sent.Add(int64(len(p)))
	size := max(1, len(p))
	if c.process.host.line.slowed+c.peer.process.host.line.slowed > 0 {
		size = packetBytes
	} else if _, slow := c.process.network.slowWays[[2]*host{c.process.host, c.peer.process.host}]; slow {
		size = slowPiece
	}
	for packet := range slices.Chunk(p, size) {
		c.send(segment{data: slices.Clone(packet)})
	}
	return len(p), nil
}

func (c *conn) send(s segment) {
	if c.sentLast || c.peer.closed {
		return
	}
	from, to := c.process.host, c.peer.process.host
	s.at = time.Now().Add(c.process.network.journey(from, to) + from.backlog(len(s.data)) + to.backlog(len(s.data)))
	s.at = s.at.Add(from.line.queue(&from.line.upUntil, len(s.data)) + to.line.queue(&to.line.downUntil, len(s.data)))
	s.at = s.at.Add(c.process.network.slowness(from, to, len(s.data)))
	c.peer.inbox = append(c.peer.inbox, s)
	if len(c.peer.inbox) == 1 {
		c.peer.nudge()
	}
}

// CloseWrite lets a machine hang up and still be shown the keys that were on their way.
func (c *conn) CloseWrite() error {
	c.process.network.mu.Lock()
	defer c.process.network.mu.Unlock()
	c.closeWrite()
	return nil
}

func (c *conn) closeWrite() {
	c.send(segment{err: io.EOF})
	c.sentLast = true
}

func (c *conn) Close() error {
	c.process.network.mu.Lock()
	defer c.process.network.mu.Unlock()
	c.close()
	return nil
}

func (c *conn) close() {
	n := c.process.network
	c.closeWrite()
	c.closed, c.inbox = true, nil
	c.nudge()
	n.conns = slices.DeleteFunc(n.conns, func(other *conn) bool { return other == c })
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.process.network.mu.Lock()
	defer c.process.network.mu.Unlock()
	c.deadline = t
	c.nudge()
	return nil
}

func (c *conn) SetDeadline(t time.Time) error    { return c.SetReadDeadline(t) }
func (c *conn) SetWriteDeadline(time.Time) error { return nil }
func (c *conn) LocalAddr() net.Addr              { return net.TCPAddrFromAddrPort(c.process.host.addr) }
func (c *conn) RemoteAddr() net.Addr             { return c.peer.LocalAddr() }
