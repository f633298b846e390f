//go:build unix

package processors

import (
	"syscall"
	"time"
)

// CPUTime is all that the process has used, if the system says.
func CPUTime() (time.Duration, bool) {
	var usage syscall.Rusage
	err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), err == nil
}
