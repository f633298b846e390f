//go:build unix

package processors

import (
	"syscall"
	"time"
)

// cpuTime is all that the process has used, if the system says.
func cpuTime() (time.Duration, bool) {
	var usage syscall.Rusage
	err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), err == nil
}
