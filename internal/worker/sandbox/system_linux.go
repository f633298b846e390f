package sandbox

import (
	"os"
)

// ownExecutable names the file that this process runs, even if it has been moved, replaced or deleted.
func ownExecutable() (string, error) { return "/proc/self/exe", nil }

// yieldMemoryFirst asks that a system out of memory end this process before the volunteer's own.
func yieldMemoryFirst() { _ = os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0) }
