package poll

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"capline/internal/base/direct"
)

// Waited is how long a connection that has just been accepted has waited for that, or zero if it is not known.
func Waited(conn net.Conn) (waited time.Duration) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return 0
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // it fails only on a closed connection
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				waited = time.Duration(info.Last_data_recv) * time.Millisecond
			}
		})
	}
	return waited
}

// Peek returns the start of what has come on a connection, and leaves it to be read. It does not wait.
func Peek(conn net.Conn, space []byte) []byte {
	n := 0
	if raw, err := rawConn(conn); err == nil {
		_ = raw.Control(func(fd uintptr) { n, _ = direct.Peek(int(fd), space) }) // a failure shows nothing
	}
	return space[:n]
}
