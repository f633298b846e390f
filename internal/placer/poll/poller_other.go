//go:build !linux

package poll

import (
	"context"
	"net"
	"time"
)

// A Poller has nothing to do on this system.
type Poller struct{}

// New returns a Poller.
func New() (*Poller, error) { return new(Poller), nil }

// Run returns at once.
func (*Poller) Run(context.Context, func(round func()) time.Duration) {}

// Adopt takes over a connection.
func (*Poller) Adopt(conn net.Conn) Conn { return plainConn{conn} }

// Waited is not known on this system.
func Waited(net.Conn) time.Duration { return 0 }

// Peek shows nothing on this system.
func Peek(net.Conn, []byte) []byte { return nil }

// Backlog is unknown here.
func (*Poller) Backlog() time.Duration { return 0 }
