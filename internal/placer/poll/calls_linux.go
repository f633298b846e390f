package poll

import (
	"cmp"
	"errors"
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// pendingEvents fills events with those that an epoll instance has now, and returns their number.
// It cannot block, so like package direct it does not tell the scheduler.
func pendingEvents(epoll int, events []unix.EpollEvent) int {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epoll), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(n)
}

func rawConn(conn net.Conn) (syscall.RawConn, error) {
	if socket, ok := conn.(*net.TCPConn); ok {
		return socket.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}

// duplicate returns a second descriptor for a connection's socket.
func duplicate(conn net.Conn) (fd int, err error) {
	raw, err := rawConn(conn)
	if err != nil {
		return 0, err
	}
	closed := raw.Control(func(original uintptr) { fd, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	return fd, cmp.Or(closed, err)
}
