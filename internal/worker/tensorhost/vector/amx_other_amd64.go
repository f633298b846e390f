//go:build !linux

package vector

// mayUseAMX is false where the matrix unit has never been tried.
func mayUseAMX() bool { return false }
