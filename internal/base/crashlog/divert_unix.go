//go:build unix

package crashlog

import (
	"os"

	"golang.org/x/sys/unix"
)

// divert has the runtime write to a file, which it takes over, and returns the standard error that there was.
func divert(to *os.File) (stderr *os.File, restore func(), _ error) {
	defer func() { _ = to.Close() }()
	kept, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, nil, err
	}
	stderr = os.NewFile(uintptr(kept), os.Stderr.Name())
	restore = func() { _ = unix.Dup2(kept, unix.Stderr) }
	return stderr, restore, unix.Dup2(int(to.Fd()), unix.Stderr)
}
