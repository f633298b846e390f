package poll

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"capline/internal/base/direct"
)

// turnBytes is how much a connection may read in one turn. It then goes on in a goroutine, and holds up no other.
const turnBytes = 32 << 10

// The states of a conn. Whoever takes it out of idle runs its handler.
const (
	idle = iota
	running
	// stirred is running, with news that the handler may have missed.
	stirred
)

// A conn is a socket that is watched for edges: it is reported once when bytes come, and must be read until drained.
type conn struct {
	fd      int
	handler Handler
	state   atomic.Int32
	// closed is set at once by Close. The descriptor stays open until the handler's last turn, so it is never read after reuse.
	closed, hungUp, writerWaits atomic.Bool
	// The handler's turn owns these.
	drained   bool
	allowance int

	// mu guards writing and what follows.
	mu            sync.Mutex
	writeDeadline time.Time
	readDeadline  *time.Timer
	// writable is made by the first write that has to wait.
	writable chan struct{}

	poller        *Poller
	local, remote net.Addr
}

func (c *conn) Start(handler Handler) {
	c.handler = handler
	c.run()
}

func (c *conn) notice(flags uint32) {
	if flags&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
		c.hungUp.Store(true)
	}
	c.wakeWriter()
	if flags != unix.EPOLLOUT && c.state.Swap(stirred) == idle {
		c.run()
	}
}

// run gives the handler a turn, and sees to its next.
func (c *conn) run() {
	c.state.Store(running)
	c.drained, c.allowance = false, turnBytes
	switch rest, err := c.handler.Receive(); {
	case err == nil:
		time.AfterFunc(rest, c.run)
	case !errors.Is(err, ErrDrained):
		c.end(err)
	case !c.drained || !c.state.CompareAndSwap(running, idle):
		go c.run()
	}
}

func (c *conn) end(err error) {
	_ = c.Close()
	c.poller.remove(c.fd)
	c.mu.Lock()
	if c.readDeadline != nil {
		c.readDeadline.Stop()
	}
	_ = unix.Close(c.fd)
	c.mu.Unlock()
	c.handler.End(err)
}

func (c *conn) Close() error {
	if !c.closed.Swap(true) {
		c.wakeWriter()
		if c.state.Swap(stirred) == idle {
			go c.run()
		}
	}
	return nil
}

func (c *conn) Read(p []byte) (int, error) {
	if c.closed.Load() {
		return 0, net.ErrClosed
	}
	if c.drained || c.allowance <= 0 {
		return 0, ErrDrained
	}
	n, err := direct.Receive(c.fd, p)
	switch {
	case errors.Is(err, unix.EAGAIN):
		c.drained = true
		return 0, ErrDrained
	case err == nil && n == 0:
		return 0, io.EOF
	}
	// A short read has emptied the socket, which saves the read that would say so. Only the stream's end could hide behind it.
	c.drained, c.allowance = n < len(p) && !c.hungUp.Load(), c.allowance-n
	return n, err
}

func (c *conn) Offer(p []byte) int {
	n, _ := c.offer(p)
	return n
}

func (c *conn) offer(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed.Load() {
		return 0, net.ErrClosed
	}
	return direct.Send(c.fd, p)
}

// Write is for one goroutine at a time. A deadline applies only to the writes that begin after it is set.
func (c *conn) Write(p []byte) (written int, err error) {
	var late <-chan time.Time
	c.mu.Lock()
	if c.writable == nil {
		c.writable = make(chan struct{}, 1)
	}
	if !c.writeDeadline.IsZero() {
		late = time.After(time.Until(c.writeDeadline))
	}
	c.mu.Unlock()
	c.writerWaits.Store(true)
	defer c.writerWaits.Store(false)
	for written < len(p) {
		n, err := c.offer(p[written:])
		written += n
		if err == nil {
			continue
		} else if !errors.Is(err, unix.EAGAIN) {
			return written, err
		}
		select {
		case <-c.writable:
		case <-late:
			return written, os.ErrDeadlineExceeded
		}
	}
	return written, nil
}

func (c *conn) wakeWriter() {
	if c.writerWaits.Load() {
		select {
		case c.writable <- struct{}{}:
		default:
		}
	}
}

// SetReadDeadline closes the connection when the deadline passes.
func (c *conn) SetReadDeadline(deadline time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.readDeadline != nil {
		c.readDeadline.Stop()
	}
	if !deadline.IsZero() && !c.closed.Load() {
		c.readDeadline = time.AfterFunc(time.Until(deadline), func() { _ = c.Close() })
	}
	return nil
}

func (c *conn) SetWriteDeadline(deadline time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.writeDeadline = deadline
	return nil
}

func (c *conn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *conn) LocalAddr() net.Addr  { return c.local }
func (c *conn) RemoteAddr() net.Addr { return c.remote }
