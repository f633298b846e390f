package crashlog

import (
	"os"

	"golang.org/x/sys/windows"
)

// divert has the runtime write to a file, which it takes over, and returns the standard error that there was.
// The runtime asks for the standard handle at each write, and os.Stderr keeps the one that it was made with.
func divert(to *os.File) (stderr *os.File, restore func(), _ error) {
	stderr = os.Stderr
	restore = func() {
		_ = windows.SetStdHandle(windows.STD_ERROR_HANDLE, windows.Handle(stderr.Fd()))
		_ = to.Close()
	}
	return stderr, restore, windows.SetStdHandle(windows.STD_ERROR_HANDLE, windows.Handle(to.Fd()))
}
