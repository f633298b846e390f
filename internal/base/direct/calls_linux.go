package direct

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Receive takes what a socket has, or fails with EAGAIN.
func Receive(fd int, p []byte) (int, error) { return transfer(unix.SYS_RECVFROM, fd, p, 0) }

// Peek is Receive that leaves the bytes to be read.
func Peek(fd int, p []byte) (int, error) { return transfer(unix.SYS_RECVFROM, fd, p, unix.MSG_PEEK) }

// Send gives a socket as much as it has room for, or fails with EAGAIN.
func Send(fd int, p []byte) (int, error) { return transfer(unix.SYS_SENDTO, fd, p, unix.MSG_NOSIGNAL) }

func transfer(call uintptr, fd int, p []byte, flags uintptr) (int, error) {
	n, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), flags|unix.MSG_DONTWAIT, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
