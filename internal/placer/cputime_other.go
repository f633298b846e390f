//go:build !unix

package placer

import "time"

func cpuTime() (time.Duration, bool) { return 0, false }
