package sandbox

import (
	"syscall"

	"golang.org/x/sys/windows"
)

// processAttributes keep a worker that has no console from opening a window for each sandbox.
func processAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{CreationFlags: windows.CREATE_NO_WINDOW}
}
