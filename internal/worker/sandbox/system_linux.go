package sandbox

import (
	"fmt"
	"io"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ownExecutable names the file that this process runs, even if it has been moved, replaced or deleted.
func ownExecutable() (string, error) { return "/proc/self/exe", nil }

// yieldMemoryFirst asks that a system out of memory end this process before the volunteer's own.
func yieldMemoryFirst() { _ = os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0) }

// privateBytes is the resident memory of a process that belongs to no file, or zero if the process has gone.
func privateBytes(pid int) int64 {
	var size, resident, shared int64
	statm, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid))
	_, _ = fmt.Sscan(string(statm), &size, &resident, &shared)
	return (resident - shared) * int64(pageBytes)
}

// processorTime reads the process's CPU clock, whose ID is made as by clock_getcpuclockid(3).
func (p *process) processorTime() (time.Duration, bool) {
	const scheduled = 2
	var now unix.Timespec
	err := unix.ClockGettime(^int32(p.command.Process.Pid)<<3|scheduled, &now)
	return time.Duration(now.Nano()), err == nil
}

// standardStreams returns the pipes to the parent.
func standardStreams() (io.Reader, io.Writer) { return rawPipe(0), rawPipe(1) }

// A rawPipe blocks without telling Go's scheduler, which has nothing else to run. Told, it would put its monitor to
// sleep, and wake it for every call to tick every 20 µs again.
type rawPipe uintptr

func (fd rawPipe) transfer(call uintptr, p []byte) (int, error) {
	for {
		n, _, errno := unix.RawSyscall(call, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
		switch {
		case errno == unix.EINTR:
		case errno != 0:
			return 0, errno
		case n == 0:
			return 0, io.EOF
		default:
			return int(n), nil
		}
	}
}

func (fd rawPipe) Read(p []byte) (int, error) { return fd.transfer(unix.SYS_READ, p) }

func (fd rawPipe) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		var n int
		n, err = fd.transfer(unix.SYS_WRITE, p[written:])
		written += n
	}
	return written, err
}
