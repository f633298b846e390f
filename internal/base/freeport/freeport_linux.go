package freeport

import (
	"cmp"
	"net"
	"syscall"
)

var withoutReuse = net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error {
	var refusal error
	err := socket.Control(func(fd uintptr) {
		refusal = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 0)
	})
	return cmp.Or(err, refusal)
}}

// holdBackForks is needed because a child has a copy of every socket until its program starts, and that copy goes on listening.
func holdBackForks() (release func()) {
	syscall.ForkLock.RLock()
	return syscall.ForkLock.RUnlock
}
