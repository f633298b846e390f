//go:build !linux

package hugepages

import "context"

// Gather does nothing on this system.
func Gather(context.Context) {}
