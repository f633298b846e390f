//go:build unix

package sandbox

import "syscall"

// setFrozen stops all of the process's threads, or lets them go on. It fails only if the process is gone.
func (p *process) setFrozen(frozen bool) {
	signal := syscall.SIGCONT
	if frozen {
		signal = syscall.SIGSTOP
	}
	p.frozen.Store(frozen)
	_ = p.command.Process.Signal(signal)
}
