package blobtest

import (
	"os"

	"golang.org/x/sys/unix"
)

// Exchange swaps two names in one step.
func Exchange(a, b string) error {
	return os.NewSyscallError("renameat2", unix.Renameat2(unix.AT_FDCWD, a, unix.AT_FDCWD, b, unix.RENAME_EXCHANGE))
}
