//go:build !unix

package stage

import "math"

// OpenFileLimit is how many files one process may have open here.
func OpenFileLimit() int { return math.MaxInt32 }
