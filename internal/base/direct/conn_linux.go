//go:build !race

package direct

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
)

// Conn returns a connection that behaves as conn does, and is cheaper for a process that is often idle.
func Conn(conn net.Conn) net.Conn {
	if tcp, ok := conn.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			return &socket{conn, raw}
		}
	}
	return conn
}

type socket struct {
	net.Conn
	raw syscall.RawConn
}

func (s *socket) Read(p []byte) (n int, err error) {
	ended := s.raw.Read(func(fd uintptr) bool {
		n, err = Receive(int(fd), p)
		return !errors.Is(err, syscall.EAGAIN)
	})
	if err = s.failure("read", ended, err); err == nil && n == 0 && len(p) > 0 {
		return 0, io.EOF
	}
	return n, err
}

func (s *socket) Write(p []byte) (written int, err error) {
	ended := s.raw.Write(func(fd uintptr) bool {
		for err = nil; err == nil && written < len(p); {
			var n int
			n, err = Send(int(fd), p[written:])
			written += n
		}
		return !errors.Is(err, syscall.EAGAIN)
	})
	return written, s.failure("write", ended, err)
}

// failure is why the wait ended, or else the call's error in the form that package net gives it.
func (s *socket) failure(op string, ended, err error) error {
	if ended != nil || err == nil {
		return ended
	}
	return &net.OpError{Op: op, Net: "tcp", Source: s.LocalAddr(), Addr: s.RemoteAddr(), Err: os.NewSyscallError(op, err)}
}
