package sandbox

import "syscall"

// processAttributes end a sandbox with its parent, even one whose module has stopped endWithParent.
func processAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}
