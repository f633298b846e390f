package link

import (
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// linger is how long a connection that has hung up waits for the other side to do the same.
const linger = time.Second

type halfCloser interface{ CloseWrite() error }

// A lingering connection hangs up by closing only its own direction, and is freed when the other has ended too.
type lingering struct {
	net.Conn
	linger time.Duration

	hangUp        sync.Once
	hungUp, ended atomic.Bool
}

func (c *lingering) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		c.ended.Store(true)
		if c.hungUp.Load() {
			_ = c.Conn.Close()
		}
	}
	return n, err
}

func (c *lingering) Close() (err error) {
	c.hangUp.Do(func() {
		c.hungUp.Store(true)
		if c.ended.Load() {
			err = c.Conn.Close()
			return
		}
		// A timeout is the one error after which TLS can still be read.
		err = errors.Join(c.Conn.(halfCloser).CloseWrite(), c.SetReadDeadline(time.Now()))
		time.AfterFunc(c.linger, func() { _ = c.Conn.Close() })
	})
	return err
}
