package localcluster

import "syscall"

// childAttributes ends even a paused child with its parent, and leaves Ctrl-C for the parent to handle.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
