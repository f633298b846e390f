//go:build !linux

package localcluster

import "syscall"

// childAttributes has nothing to add here: a child ends when its standard input closes.
func childAttributes() *syscall.SysProcAttr { return nil }
