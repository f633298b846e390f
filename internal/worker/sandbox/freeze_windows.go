package sandbox

import "golang.org/x/sys/windows"

var (
	ntdll                         = windows.NewLazySystemDLL("ntdll.dll")
	suspendProcess, resumeProcess = ntdll.NewProc("NtSuspendProcess"), ntdll.NewProc("NtResumeProcess")
)

// suspend stops all of the process's threads, or lets them go on. It fails only if the process is gone.
func (p *process) suspend(frozen bool) {
	call := resumeProcess
	if frozen {
		call = suspendProcess
	}
	if p.frozen.Load() != frozen { // Windows counts suspensions.
		_ = p.command.Process.WithHandle(func(handle uintptr) { _, _, _ = call.Call(handle) })
	}
}
