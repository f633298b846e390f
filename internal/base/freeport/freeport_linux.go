package freeport

import "syscall"

// holdBackForks is needed because a child has a copy of every socket until its program starts, and that copy goes on listening.
func holdBackForks() (release func()) {
	syscall.ForkLock.RLock()
	return syscall.ForkLock.RUnlock
}
