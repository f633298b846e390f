package link

import (
	"bytes"
	"errors"
	"net"
	"os"
	"slices"
	"sync"
	"time"
)

const (
	// Bytes travel in bursts of up to one TLS record, which is of no use until it is whole.
	largestBurst = 16 << 10
	// idleBuffer is all that a quiet connection holds, since a host may have hundreds of thousands.
	idleBuffer = 1 << 10
)

// A burst is some bytes on their way, or with err the end of them.
type burst struct {
	bytes []byte
	err   error
	due   time.Time
}

// A shaped connection holds bytes back until the link would have delivered them.
// It costs one goroutine, which notes when bytes arrive, and a timer each way.
type shaped struct {
	net.Conn
	link *Link
	// opened is when TCP's own handshake would have been over.
	opened time.Time

	mu sync.Mutex
	// incoming holds queued bytes in all. room is signalled when that falls.
	incoming []burst
	queued   int
	room     sync.Cond
	deadline time.Time
	// readable fires when Read has something to return.
	readable *time.Timer
	outgoing []burst
	writable *time.Timer
	// hungUp is set once the machine has let go, after which nothing is held back from Read.
	hungUp bool
}

func newShaped(link *Link, conn net.Conn) *shaped {
	c := &shaped{Conn: conn, link: link, opened: time.Now().Add(2 * link.delay), readable: time.NewTimer(0)}
	c.room.L = &c.mu
	go c.receive()
	return c
}

func (c *shaped) receive() {
	small, window := make([]byte, idleBuffer), c.link.window()
	for buffer := small; ; {
		n, err := c.Conn.Read(buffer)
		next := burst{bytes: buffer[:n], err: err}
		if n < largestBurst {
			next.bytes = bytes.Clone(next.bytes)
		}
		if n == len(buffer) {
			buffer = make([]byte, largestBurst)
		} else {
			buffer = small
		}
		c.mu.Lock()
		if !c.hungUp {
			next.due = c.link.down.Send(time.Now(), n).Add(c.link.delay)
		}
		c.incoming, c.queued = append(c.incoming, next), c.queued+n
		if len(c.incoming) == 1 {
			c.wakeReader()
		}
		for c.queued > window && !c.hungUp {
			c.room.Wait()
		}
		c.mu.Unlock()
		if err != nil {
			return
		}
	}
}

// wakeReader sets the timer for the next burst or the deadline, whichever is first. The caller holds the lock.
func (c *shaped) wakeReader() {
	switch {
	case len(c.incoming) > 0 && c.hungUp:
		c.readable.Reset(0)
	case len(c.incoming) > 0 && (c.deadline.IsZero() || c.incoming[0].due.Before(c.deadline)):
		c.readable.Reset(time.Until(c.incoming[0].due))
	case !c.deadline.IsZero():
		c.readable.Reset(time.Until(c.deadline))
	}
}

func (c *shaped) Read(p []byte) (int, error) {
	for ; ; <-c.readable.C {
		if n, err := c.take(p); n > 0 || err != nil || len(p) == 0 {
			return n, err
		}
	}
}

// take returns what has been delivered. If that is nothing, it sets the timer.
func (c *shaped) take(p []byte) (n int, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	if !c.deadline.IsZero() && !now.Before(c.deadline) {
		return 0, os.ErrDeadlineExceeded
	}
	for n < len(p) && len(c.incoming) > 0 && (c.hungUp || !now.Before(c.incoming[0].due)) {
		first := &c.incoming[0]
		copied := copy(p[n:], first.bytes)
		n, first.bytes = n+copied, first.bytes[copied:]
		if len(first.bytes) > 0 {
			break
		}
		if err = first.err; err != nil {
			break
		}
		c.incoming = slices.Delete(c.incoming, 0, 1)
	}
	if n == 0 {
		c.wakeReader()
		return 0, err
	}
	c.queued -= n
	c.room.Signal()
	return n, nil
}

func (c *shaped) SetReadDeadline(t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.deadline = t
	c.wakeReader()
	return nil
}

// SetWriteDeadline has nothing to do, since Write never waits: a machine has only a few requests open.
func (c *shaped) SetWriteDeadline(time.Time) error { return nil }

func (c *shaped) SetDeadline(t time.Time) error { return c.SetReadDeadline(t) }

func (c *shaped) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.hungUp {
		return 0, net.ErrClosed
	}
	for part := range slices.Chunk(bytes.Clone(p), largestBurst) {
		c.send(burst{bytes: part})
	}
	return len(p), nil
}

// send queues a burst. The caller holds the lock.
func (c *shaped) send(next burst) {
	next.due = later(c.link.up.Send(time.Now(), len(next.bytes)), c.opened).Add(c.link.delay)
	c.outgoing = append(c.outgoing, next)
	switch {
	case c.writable == nil:
		c.writable = time.AfterFunc(time.Until(next.due), c.deliver)
	case len(c.outgoing) == 1:
		c.writable.Reset(time.Until(next.due))
	}
}

// deliver passes on the bursts that are due. Each stays queued while it is written, so only one deliver runs at a time.
func (c *shaped) deliver() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for ; len(c.outgoing) > 0; c.outgoing = slices.Delete(c.outgoing, 0, 1) {
		first := c.outgoing[0]
		if wait := time.Until(first.due); wait > 0 {
			c.writable.Reset(wait)
			return
		}
		c.mu.Unlock()
		// A connection that fails here fails its reader too.
		if errors.Is(first.err, net.ErrClosed) {
			_ = c.Conn.(halfCloser).CloseWrite()
		} else {
			_, _ = c.Conn.Write(first.bytes)
		}
		c.mu.Lock()
	}
}

// CloseWrite reaches the other side after all that was written.
func (c *shaped) CloseWrite() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.send(burst{err: net.ErrClosed})
	c.letGo()
	return nil
}

func (c *shaped) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.letGo()
	return c.Conn.Close()
}

func (c *shaped) letGo() {
	c.hungUp = true
	c.room.Signal()
	c.wakeReader()
}
