//go:build !unix

package lobby

import "math"

// OpenFileLimit is how many files the process may have open.
func OpenFileLimit() int { return math.MaxInt32 }
