//go:build !unix

package erase

// FreedMemory does nothing here, where a program cannot start again in its own process. Set GODEBUG=clobberfree=1 instead.
func FreedMemory() error { return nil }
