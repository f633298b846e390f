package pdf

import (
	"os/exec"
	"syscall"
)

// aimAtOwnProgram finds it even if its file has been replaced. The process ends with this one, also in an endless loop.
func aimAtOwnProgram(cmd *exec.Cmd) error {
	cmd.Path, cmd.SysProcAttr = "/proc/self/exe", &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return nil
}
