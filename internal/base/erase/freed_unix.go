//go:build unix

package erase

import (
	"os"
	"strings"
	"syscall"
)

// FreedMemory has the collector overwrite all that it frees, unless GODEBUG says otherwise. The runtime reads that setting
// only as it starts, so the program starts again, in the same process. Call it from an init function, which runs on the
// first thread: another would lose the signal that the process is to get when its parent dies.
func FreedMemory() error {
	settings := os.Getenv("GODEBUG")
	if strings.Contains(settings, "clobberfree=") {
		return nil
	}
	program, err := os.Executable()
	if err == nil {
		err = os.Setenv("GODEBUG", strings.TrimPrefix(settings+",clobberfree=1", ","))
	}
	if err != nil {
		return err
	}
	return syscall.Exec(program, os.Args, os.Environ())
}
