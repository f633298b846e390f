package childtest

import "syscall"

// The signal comes when the thread that started the child ends. Go ends a thread early only if a goroutine returns while locked to it.
func attributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }
