//go:build !unix

package placer

import (
	"math"
	"time"
)

func cpuTime() (time.Duration, bool) { return 0, false }

func openFileLimit() int { return math.MaxInt32 }
