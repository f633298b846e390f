//go:build !unix

package placer

import "math"

func openFileLimit() int { return math.MaxInt32 }
