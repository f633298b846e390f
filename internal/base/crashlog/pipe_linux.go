package crashlog

import (
	"os"

	"golang.org/x/sys/unix"
)

// pipe holds only one write if this is a container's first process. Its end kills the filter, which must not be behind by then.
func pipe() (r, w *os.File, _ error) {
	var ends [2]int
	if os.Getpid() != 1 || unix.Pipe2(ends[:], unix.O_CLOEXEC|unix.O_DIRECT) != nil {
		return os.Pipe()
	}
	_, _ = unix.FcntlInt(uintptr(ends[1]), unix.F_SETPIPE_SZ, 1) // A larger pipe only risks the last few lines.
	return os.NewFile(uintptr(ends[0]), "|0"), os.NewFile(uintptr(ends[1]), "|1"), nil
}
