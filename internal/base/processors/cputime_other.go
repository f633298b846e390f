//go:build !unix

package processors

import "time"

// CPUTime is all that the process has used, which this system does not say.
func CPUTime() (time.Duration, bool) { return 0, false }
