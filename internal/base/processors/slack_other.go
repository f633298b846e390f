//go:build !linux

package processors

// RelaxTimers does nothing on this system.
func RelaxTimers() {}
