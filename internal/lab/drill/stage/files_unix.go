//go:build unix

package stage

import (
	"math"
	"syscall"
)

// OpenFileLimit is how many files one process may have open here.
func OpenFileLimit() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt32
	}
	return int(min(limit.Cur, math.MaxInt32))
}
