package poll

import (
	"cmp"
	"errors"
	"io"
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// None of these calls can block, so they are made without telling the scheduler. Telling it wakes its monitor thread,
// which then looks in every 20 µs for a call that has blocked.

func receive(fd int, p []byte) (int, error) { return transfer(unix.SYS_RECVFROM, fd, p, 0) }

func send(fd int, p []byte) (int, error) { return transfer(unix.SYS_SENDTO, fd, p, unix.MSG_NOSIGNAL) }

func transfer(call uintptr, fd int, p []byte, flags uintptr) (int, error) {
	n, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), flags|unix.MSG_DONTWAIT, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// pendingEvents fills events with those that an epoll instance has now, and returns their number.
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

// Direct returns a connection that behaves as conn does, and is cheaper for a process that is often idle.
func Direct(conn net.Conn) net.Conn {
	raw, err := rawConn(conn)
	if err != nil {
		return conn
	}
	return directConn{conn, raw}
}

type directConn struct {
	net.Conn
	raw syscall.RawConn
}

func (c directConn) Read(p []byte) (n int, err error) {
	ended := c.raw.Read(func(fd uintptr) bool {
		n, err = receive(int(fd), p)
		return !errors.Is(err, unix.EAGAIN)
	})
	if err = cmp.Or(ended, err); err == nil && n == 0 && len(p) > 0 {
		return 0, io.EOF
	}
	return n, err
}

func (c directConn) Write(p []byte) (written int, err error) {
	ended := c.raw.Write(func(fd uintptr) bool {
		for err = nil; err == nil && written < len(p); {
			var n int
			n, err = send(int(fd), p[written:])
			written += n
		}
		return !errors.Is(err, unix.EAGAIN)
	})
	return written, cmp.Or(ended, err)
}
