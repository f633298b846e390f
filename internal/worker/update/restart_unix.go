//go:build unix

package update

import (
	"os"
	"syscall"
)

func replace(staged, program string) error { return os.Rename(staged, program) }

// Restart runs a command line in place of this process, which keeps its ID, its terminal and its service. It returns only if it fails.
func Restart(command []string) (code int, _ error) {
	return 1, syscall.Exec(command[0], command, os.Environ())
}
