//go:build unix

package placer

import (
	"net"
	"syscall"
)

// An eagerWriter gives the kernel what it will take at once. It is not safe for concurrent use.
type eagerWriter struct {
	raw syscall.RawConn
	// attempt is made once, and works on data and written, so that a write allocates nothing.
	attempt func(fd uintptr) bool
	data    []byte
	written int
}

func newEagerWriter(conn net.Conn) *eagerWriter {
	w := new(eagerWriter)
	if conn, ok := conn.(syscall.Conn); ok {
		w.raw, _ = conn.SyscallConn() // without it, everything goes through the backlog
	}
	w.attempt = func(fd uintptr) bool {
		n, _ := syscall.Write(int(fd), w.data)
		w.written = max(n, 0)
		return true
	}
	return w
}

// write returns how much of p was taken. It ignores errors, which the backlog's write will meet again.
func (w *eagerWriter) write(p []byte) int {
	if w.raw == nil {
		return 0
	}
	w.data, w.written = p, 0
	_ = w.raw.Write(w.attempt)
	w.data = nil
	return w.written
}
