package blobtest

import (
	"os"

	"golang.org/x/sys/unix"
)

// Exchange swaps two names in one step.
func Exchange(a, b string) error {
	return os.NewSyscallError("renamex_np", unix.RenamexNp(a, b, unix.RENAME_SWAP))
}
