//go:build unix

package sandbox

import "syscall"

// suspend stops all of the process's threads, or lets them go on. It fails only if the process is gone.
func (p *process) suspend(frozen bool) {
	signal := syscall.SIGCONT
	if frozen {
		signal = syscall.SIGSTOP
	}
	_ = p.command.Process.Signal(signal)
}
