//go:build !linux

package volunteer

// lowerSession has nothing to do where a process's priority counts against all others.
func lowerSession() (restore func() error, _ error) { return func() error { return nil }, nil }
