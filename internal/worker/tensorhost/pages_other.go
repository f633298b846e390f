//go:build !linux

package tensorhost

func preferHugePages([]byte) {}
